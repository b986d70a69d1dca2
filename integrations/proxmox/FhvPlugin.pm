package PVE::Storage::Custom::FhvPlugin;

# A Proxmox VE storage whose images are fhv disks. An active image is a device of `fhv map`, so guests, containers, TPM
# state and online resizing all take Proxmox's paths for block devices. The image NAME is the disk PREFIX.NAME.
#
# Proxmox's daemons run in taint mode, so every value that comes from `fhv` passes through a capture group.

use v5.36;

use Cwd ();
use Fcntl ();
use File::Basename qw(dirname);
use File::Path qw(make_path);
use JSON::PP qw(decode_json);
use List::Util qw(any max min sum0);
use POSIX ();
use Time::HiRes qw(sleep);

use parent 'PVE::Storage::Plugin';

my $MAX_API_VERSION = 17;
my $IMAGE_NAME_PATTERN = qr/(vm|base)-(\d+)-[A-Za-z0-9._-]+/;
my $CLONE_SOURCE = 'pve.base';    # No snapshot name of Proxmox has a dot.
my $MAX_DISK_INDEX = 1023;
my $GROWTH_TIMEOUT_SECONDS = 30;
my $STATUS_CACHE_SECONDS = 60;    # The status daemon asks every 10 s, and the answer needs every node.

# The server of a device must not stay in the caller's unit, since restarting pvedaemon would kill it. At a shutdown, it
# stops after the guests and before the network. pve-ha-lrm.service follows pve-storage.target. A scope that named that
# service itself could not start during its restart, which waits for the workers that activate images.
my @SCOPE_COMMAND = (qw(systemd-run --scope --quiet --collect --property=After=network-online.target),
    '--property=Before=pve-guests.service pve-storage.target');

my %status_by_storage;

# Returns the JSON document of an `fhv` command, or undef if it fails with the error code $ignored_error.
sub run_fhv_ignoring ($ignored_error, $scfg, @arguments) {
    my @command = ('fhv', @arguments, '--cluster', get_cluster_directory($scfg), '--json');
    unshift @command, @SCOPE_COMMAND if $arguments[0] eq 'map' && -d '/run/systemd/system';
    my $pid = open(my $output, '-|') // die "cannot start fhv: $!\n";
    if ($pid == 0) {
        open(STDERR, '>', '/dev/null');    # The document has the error.
        { exec {$command[0]} @command }
        POSIX::_exit(127);
    }
    my $text = do { local $/; <$output> };
    close($output);
    my $document = eval { decode_json($text) } // die "`@command` ended with wait status $? and no result\n";
    return $document if !$document->{error};
    return if $document->{error} eq $ignored_error;
    die "fhv: $document->{message}\n";
}

sub run_fhv ($scfg, @arguments) { return run_fhv_ignoring('', $scfg, @arguments) }

sub get_cluster_directory ($scfg) { return $scfg->{'fhv-cluster'} // '/etc/fhv' }

sub untaint_number ($value) { return ($value // 0) =~ /\A(\d+)\z/ ? 0 + $1 : die "fhv: '$value' is not a number\n" }

sub parse_seconds ($duration) {
    my ($count, $unit) = $duration =~ /\A(\d+)([smh])\z/ or die "duration '$duration' must have the unit s, m or h\n";
    return $count * { s => 1, m => 60, h => 3600 }->{$unit};
}

# Returns the name of the image's disk, or of its snapshot $snapshot.
sub format_disk_name ($scfg, $image, $snapshot = undef) {
    my $name = (__PACKAGE__->parse_volname($image))[1];
    return "$scfg->{'fhv-prefix'}.$name" . (length($snapshot) ? "\@$snapshot" : '');
}

sub list_devices ($scfg, $disk_name) {
    my $cluster_directory = Cwd::realpath(get_cluster_directory($scfg));
    my @devices = grep { $_->{name} eq $disk_name && $_->{cluster} eq $cluster_directory }
        run_fhv($scfg, 'device', 'list')->{devices}->@*;
    return map { $_->{device} =~ m{\A(/dev/nbd\d+)\z} } @devices;
}

# Deactivates an image whose cached writes do not matter. The kernel reports a failed writeback once, to the first unmap.
sub discard_device ($class, $storeid, $scfg, $image, $snapshot = undef) {
    my $disk_name = format_disk_name($scfg, $image, $snapshot);
    run_fhv_ignoring('io_error', $scfg, 'unmap', $_) for list_devices($scfg, $disk_name);
    return $class->deactivate_volume($storeid, $scfg, $image, $snapshot);
}

sub list_snapshot_names ($scfg, $image) {
    my $snapshots = run_fhv($scfg, 'snapshot', 'list', format_disk_name($scfg, $image))->{snapshots};
    return map { $_->{name} =~ /\A([A-Za-z0-9._:-]+)\z/ } $snapshots->@*;
}

sub has_disk ($scfg, $image) {
    return run_fhv_ignoring('not_found', $scfg, 'volume', 'show', format_disk_name($scfg, $image));
}

sub create_disk ($scfg, $image, @options) {
    push @options, "--tenant=$scfg->{'fhv-tenant'}" if $scfg->{'fhv-tenant'};
    run_fhv($scfg, 'volume', 'create', format_disk_name($scfg, $image), '--kind=block', @options);
    return $image;
}

sub api (@) { return min($MAX_API_VERSION, PVE::Storage->can('APIVER') ? PVE::Storage->APIVER : $MAX_API_VERSION) }

sub type (@) { return 'fhv' }

sub plugindata (@) {
    return {
        content => [{ images => 1, rootdir => 1 }, { images => 1 }],
        format => [{ raw => 1 }, 'raw'],
        'sensitive-properties' => {},
    };
}

sub properties (@) {
    return {
        'fhv-prefix' => {
            description => "Starts the name of each disk. No other storage or Proxmox cluster may use it.",
            type => 'string',
            pattern => '[A-Za-z0-9][A-Za-z0-9_-]{0,31}',
        },
        'fhv-cluster' => {
            description => "A directory with cluster.toml and an operator's credential. The default is /etc/fhv.",
            type => 'string',
            pattern => '/\S+',
        },
        'fhv-tenant' => { description => "The tenant of new disks.", type => 'string' },
        'fhv-retry-timeout' => {
            description => "How long a request waits for an unavailable disk. The default is 10m.",
            type => 'string',
            pattern => '\d+(?:s|m|h)',
        },
    };
}

sub options (@) {
    my @optional_names = qw(fhv-cluster fhv-tenant fhv-retry-timeout nodes disable shared content bwlimit);
    return { 'fhv-prefix' => { fixed => 1 }, map { $_ => { optional => 1 } } @optional_names };
}

# Proxmox copies the images of a storage that is not shared when it migrates a guest, and then deletes the source.
sub check_config ($class, $storeid, $config, $is_creation, @other_arguments) {
    my $checked = $class->SUPER::check_config($storeid, $config, $is_creation, @other_arguments);
    $checked->{shared} = 1 if $is_creation || exists($checked->{shared});
    return $checked;
}

sub parse_volname ($class, $image) {
    my ($name, $role, $vmid) = $image =~ /\A($IMAGE_NAME_PATTERN)\z/
        or die "image name '$image' must be vm-VMID-NAME or base-VMID-NAME\n";
    my $type = $class->can('guest_volume_vtype') ? $class->guest_volume_vtype('raw', $name) : 'images';
    return ($type, $name, $vmid, undef, undef, $role eq 'base', 'raw');
}

sub path ($class, $scfg, $image, $storeid, $snapshot = undef, @) {
    my ($type, $name, $vmid) = $class->parse_volname($image);
    my $path = "/dev/fhv/$storeid/$name" . (length($snapshot) ? "\@$snapshot" : '');
    return wantarray ? ($path, $vmid, $type) : $path;
}

sub activate_storage (@) {
    -d '/sys/module/nbd' or system('modprobe', 'nbd') == 0 or die "cannot load the kernel module nbd\n";
    return 1;
}

sub deactivate_storage (@) { return 1 }

# Each byte has two copies.
sub status ($class, $storeid, $scfg, @) {
    my $cached = $status_by_storage{$storeid};
    return $cached->{status}->@* if $cached && abs(time() - $cached->{time}) < $STATUS_CACHE_SECONDS;
    my @nodes = grep { defined($_->{free_bytes}) } run_fhv($scfg, 'node', 'list')->{nodes}->@*;
    my ($free, $used) = map {
        my $key = $_;
        int(sum0(map { untaint_number($_->{$key}) } @nodes) / 2);
    } qw(free_bytes allocated_bytes);
    my @status = ($free + $used, $free, $used, @nodes ? 1 : 0);
    $status_by_storage{$storeid} = { time => time(), status => \@status } if @nodes;
    return @status;
}

sub list_images ($class, $storeid, $scfg, $vmid = undef, $volume_ids = undef, $cache = undef, @) {
    my $volumes = $cache->{fhv}{$storeid} //= run_fhv($scfg, 'volume', 'list')->{volumes};
    my @images;
    for my $volume ($volumes->@*) {
        my ($name, undef, $owner) = $volume->{name} =~ /\A\Q$scfg->{'fhv-prefix'}\E\.($IMAGE_NAME_PATTERN)\z/ or next;
        my $volume_id = "$storeid:$name";
        next if $volume->{kind} ne 'block';
        next if !$volume->{generation} && $volume->{state} ne 'unknown';    # The claim of an unfinished creation.
        next if $volume_ids ? !any { $_ eq $volume_id } $volume_ids->@* : defined($vmid) && $owner ne $vmid;
        my ($size, $used) = map { untaint_number($volume->{$_}) } qw(size allocated_bytes);
        push @images, { volid => $volume_id, vmid => $owner, format => 'raw', size => $size, used => $used };
    }
    return \@images;
}

# It looks up single names, since a listing scans the cluster.
sub find_free_diskname ($class, $storeid, $scfg, $vmid, @) {
    for my $index (0 .. $MAX_DISK_INDEX) {
        return "vm-$vmid-disk-$index" if !any { has_disk($scfg, "$_-$vmid-disk-$index") } qw(vm base);
    }
    die "guest $vmid has every disk index up to $MAX_DISK_INDEX in storage '$storeid'\n";
}

sub alloc_image ($class, $storeid, $scfg, $vmid, $format, $image, $size_kib, @) {
    die "format '$format' is not supported; expected 'raw'\n" if $format ne 'raw';
    die "image name '$image' must start with 'vm-$vmid-'\n" if $image && $image !~ /\Avm-$vmid-/;
    return create_disk($scfg, $image || $class->find_free_diskname($storeid, $scfg, $vmid), "--size=${size_kib}K");
}

sub free_image ($class, $storeid, $scfg, $image, @) {
    $class->discard_device($storeid, $scfg, $image);
    $class->deactivate_volume($storeid, $scfg, $image, $_) for list_snapshot_names($scfg, $image);
    run_fhv($scfg, 'volume', 'delete', format_disk_name($scfg, $image), '--with-snapshots');
    return;
}

# Disks cannot be renamed, so the template is a clone. The original is deleted last.
#
# The template of an interrupted attempt can be outdated, and an existing template can be in use, so each attempt takes
# the next of the names NAME, NAME.1, NAME.2 and so on. Once the original is gone, the last of them is the result.
sub create_base ($class, $storeid, $scfg, $image, @) {
    die "image '$image' is already a template\n" if ($class->parse_volname($image))[5];
    my $first_template = $image =~ s/\Avm-/base-/r;
    my $format_template = sub ($index) { $index == 0 ? $first_template : "$first_template.$index" };
    my @volume_ids = map { $_->{volid} } $class->list_images($storeid, $scfg)->@*;
    my $last_index = max(-1, map { /:\Q$first_template\E(?:\.([1-9]\d*))?\z/ ? $1 // 0 : () } @volume_ids);
    return $format_template->($last_index) if $last_index >= 0 && !has_disk($scfg, $image);
    my $template = $format_template->($last_index + 1);
    my $source = format_disk_name($scfg, $image, $CLONE_SOURCE);
    $class->deactivate_volume($storeid, $scfg, $image);
    run_fhv_ignoring('not_found', $scfg, 'snapshot', 'delete', $source);    # Of an interrupted attempt.
    run_fhv($scfg, 'snapshot', 'create', $source);
    create_disk($scfg, $template, "--from-snapshot=$source");
    eval { $class->free_image($storeid, $scfg, $image); 1 } or warn "image '$image' remains: $@";
    return $template;
}

sub clone_image ($class, $scfg, $storeid, $image, $vmid, $snapshot = undef, @) {
    my $source = format_disk_name($scfg, $image, length($snapshot) ? $snapshot : $CLONE_SOURCE);
    if (!length($snapshot)) {
        die "image '$image' is not a template, so a clone needs a snapshot\n" if !($class->parse_volname($image))[5];
        run_fhv_ignoring('exists', $scfg, 'snapshot', 'create', $source);
    }
    return create_disk($scfg, $class->find_free_diskname($storeid, $scfg, $vmid), "--from-snapshot=$source");
}

sub volume_size_info ($class, $scfg, $storeid, $image, @) {
    my $volume = run_fhv($scfg, 'volume', 'show', format_disk_name($scfg, $image));
    my ($size, $used) = map { untaint_number($volume->{$_}) } qw(size allocated_bytes);
    return wantarray ? ($size, 'raw', $used, undef) : $size;
}

# Proxmox tells QEMU the new size next, so an active device must have it on return.
sub volume_resize ($class, $scfg, $storeid, $image, $size, $is_running = undef, $snapshot = undef, @) {
    die "snapshot '$snapshot' cannot be resized\n" if length($snapshot);
    my $disk_name = format_disk_name($scfg, $image);
    run_fhv($scfg, 'volume', 'resize', $disk_name, "--size=$size");
    my $deadline = time() + $GROWTH_TIMEOUT_SECONDS;
    for my $path (list_devices($scfg, $disk_name)) {
        open(my $device, '<', $path) or die "cannot open $path: $!\n";
        while (sysseek($device, 0, Fcntl::SEEK_END) < $size) {
            die "$path has not grown to $size bytes within $GROWTH_TIMEOUT_SECONDS s\n" if time() > $deadline;
            sleep(0.1);
        }
    }
    return 1;
}

sub activate_volume ($class, $storeid, $scfg, $image, $snapshot = undef, @) {
    my $retry_timeout = $scfg->{'fhv-retry-timeout'} // '10m';
    my @options = ("--retry-timeout=$retry_timeout");
    push @options, '--read-only' if ($class->parse_volname($image))[5];
    my @command = ('map', format_disk_name($scfg, $image, $snapshot), @options);
    # Proxmox leaves the image of a stopped guest active, so its device can have been fenced since.
    my $deadline = time() + parse_seconds($retry_timeout);
    my $reply;
    while (1) {
        $reply = run_fhv_ignoring('fenced', $scfg, @command) // do {
            $class->discard_device($storeid, $scfg, $image, $snapshot);
            run_fhv($scfg, @command);
        };
        last if $reply->{is_verified} // 1;
        die "image '$image' is unavailable, so its device may be fenced\n" if time() >= $deadline;
        sleep(1);
    }
    my ($device) = $reply->{device} =~ m{\A(/dev/nbd\d+)\z};
    my $link = $class->path($scfg, $image, $storeid, $snapshot);
    make_path(dirname($link));
    symlink($device, "$link#$$") && rename("$link#$$", $link) or die "cannot create the link $link: $!\n";
    return 1;
}

# It fails while a process has the device open.
sub deactivate_volume ($class, $storeid, $scfg, $image, $snapshot = undef, @) {
    run_fhv($scfg, 'unmap', $_) for list_devices($scfg, format_disk_name($scfg, $image, $snapshot));
    unlink(scalar($class->path($scfg, $image, $storeid, $snapshot)));
    return 1;
}

sub map_volume ($class, $storeid, $scfg, $image, $snapshot = undef, @) {
    $class->activate_volume($storeid, $scfg, $image, $snapshot);
    return scalar($class->path($scfg, $image, $storeid, $snapshot));
}

sub unmap_volume ($class, @arguments) { return $class->deactivate_volume(@arguments) }

sub volume_snapshot ($class, $scfg, $storeid, $image, $snapshot, @) {
    run_fhv($scfg, 'snapshot', 'create', format_disk_name($scfg, $image, $snapshot));
    return;
}

sub volume_snapshot_rollback ($class, $scfg, $storeid, $image, $snapshot, @) {
    $class->discard_device($storeid, $scfg, $image);
    run_fhv($scfg, 'snapshot', 'restore', format_disk_name($scfg, $image, $snapshot));
    return;
}

# Another host can have left the snapshot mapped, or have crashed while it read it. Its reads then fail.
sub volume_snapshot_delete ($class, $scfg, $storeid, $image, $snapshot, @) {
    $class->deactivate_volume($storeid, $scfg, $image, $snapshot);
    run_fhv($scfg, 'snapshot', 'delete', format_disk_name($scfg, $image, $snapshot), '--force');
    return;
}

# A container's file system has a page cache above the device.
sub volume_snapshot_needs_fsfreeze (@) { return 1 }

sub volume_has_feature ($class, $scfg, $feature, $storeid, $image, $snapshot = undef, @) {
    my %states_by_feature = (
        snapshot => [qw(current snapshot)],
        clone => [qw(template snapshot)],
        template => [qw(current)],
        copy => [qw(current template snapshot)],
        sparseinit => [qw(current template)],
    );
    my $state = length($snapshot) ? 'snapshot' : ($class->parse_volname($image))[5] ? 'template' : 'current';
    return (any { $_ eq $state } ($states_by_feature{$feature} // [])->@*) ? 1 : undef;
}

1;

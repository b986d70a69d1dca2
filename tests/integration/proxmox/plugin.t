# Calls the plugin as Proxmox VE does, in taint mode. Arguments: the cluster's directory and PATH.

use v5.36;

use Test::More;

use FhvPlugin;

my ($cluster_directory, $search_path) = map { /(.*)/ } @ARGV;
%ENV = (PATH => $search_path);
my $plugin = 'PVE::Storage::Custom::FhvPlugin';
my $scfg = $plugin->check_config('store', { 'fhv-prefix' => 'pve', 'fhv-cluster' => $cluster_directory }, 1, 1);
$scfg->{type} = 'fhv';

sub open_image ($image, $mode, $snapshot = undef) {
    open(my $device, $mode, $plugin->map_volume('store', $scfg, $image, $snapshot)) or die "cannot open $image: $!";
    return $device;
}

sub write_text ($image, $text) {
    my $device = open_image($image, '+<');
    syswrite($device, pack('Z512', $text)) && $device->sync() or die "cannot write $image: $!";
}

sub read_text ($image, $snapshot = undef) {
    sysread(open_image($image, '<', $snapshot), my $data, 512) or die "cannot read $image: $!";
    return unpack('Z*', $data);
}

sub list_ids (@filter) { return [sort map { $_->{volid} } $plugin->list_images('store', $scfg, @filter)->@*] }

sub get_failure ($function) { return eval { $function->(); 'no failure' } // $@ }

is($scfg->{shared}, 1, 'the storage is shared without the option');
$plugin->activate_storage('store', $scfg, {});
my ($total, $free, $used, $is_active) = $plugin->status('store', $scfg, {});
ok($is_active && $free > 0 && $total == $free + $used, 'the status has the space');

my $image = $plugin->alloc_image('store', $scfg, 100, 'raw', undef, 4096);
is($image, 'vm-100-disk-0', 'the first free name is chosen');
is($plugin->alloc_image('store', $scfg, 100, 'raw', undef, 1), 'vm-100-disk-1', 'and then the next');
like(get_failure(sub { $plugin->alloc_image('store', $scfg, 100, 'qcow2', undef, 1) }), qr/qcow2/, 'raw is required');
like(get_failure(sub { $plugin->free_image('store', $scfg, 'vm-1-a@b') }), qr/must be vm-/, 'names are checked');

write_text($image, 'first');
$plugin->volume_snapshot($scfg, 'store', $image, 'before');
write_text($image, 'second');
is(read_text($image, 'before'), 'first', 'a snapshot keeps its content');
{
    my $guest = open_image($image, '+<');
    $plugin->volume_resize($scfg, 'store', $image, 8 << 20, 1);
    is(sysseek($guest, 0, 2), 8 << 20, 'an open device has grown when the resize returns');
    like(get_failure(sub { $plugin->free_image('store', $scfg, $image) }), qr/mounted or open/, 'an open image stays');
}
is(scalar($plugin->volume_size_info($scfg, 'store', $image)), 8 << 20, 'the size is reported');
my $snapshot_clone = $plugin->clone_image($scfg, 'store', $image, 101, 'before');
is(read_text($snapshot_clone), 'first', 'a snapshot is cloned');
$plugin->volume_snapshot_rollback($scfg, 'store', $image, 'before');
is(read_text($image), 'first', 'a rollback restores the content');
$plugin->volume_snapshot_delete($scfg, 'store', $image, 'before');

write_text($image, 'template');
my $template = $plugin->create_base('store', $scfg, $image);
is_deeply(list_ids(100), ['store:base-100-disk-0', 'store:vm-100-disk-1'], 'a template replaces its image');
is($plugin->find_free_diskname('store', $scfg, 100), 'vm-100-disk-2', 'and keeps its index');
like(get_failure(sub { write_text($template, 'changed') }), qr/cannot (open|write)/, 'a template is read-only');
my @clones = map { $plugin->clone_image($scfg, 'store', $template, $_) } 102, 103;
write_text($clones[0], 'changed');
$plugin->free_image('store', $scfg, $template, 1);
is_deeply([map { read_text($_) } @clones], ['changed', 'template'], 'clones are independent');

my $interrupted = $plugin->alloc_image('store', $scfg, 104, 'raw', undef, 1024);
{
    no warnings qw(once redefine);
    local *PVE::Storage::Custom::FhvPlugin::free_image = sub { };    # As if the process had ended before it.
    $plugin->create_base('store', $scfg, $interrupted);
}
write_text($interrupted, 'later');
my $repeated = $plugin->create_base('store', $scfg, $interrupted);
is(read_text($repeated), 'later', 'a repeated conversion has the current content');
is($plugin->create_base('store', $scfg, $interrupted), $repeated, 'and so has one after the deletion of the image');
$plugin->free_image('store', $scfg, s/\Astore://r) for list_ids(104)->@*;

$plugin->free_image('store', $scfg, s/\Astore://r) for list_ids(undef, ['store:vm-100-disk-1', 'store:vm-101-disk-0',
    'store:vm-102-disk-0'])->@*;
is_deeply(list_ids(), ['store:vm-103-disk-0'], 'images are freed, and those of other prefixes are not listed');
done_testing();

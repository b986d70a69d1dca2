package PVE::Storage::Plugin;

# Stands in for Proxmox's base class. It inherits nothing to the plugin but a check that accepts every configuration.

use v5.36;

sub check_config ($class, $storeid, $config, @) { return { $config->%* } }

1;

"""A Container Storage Interface driver for disks and file trees. It calls the `fhv` command."""

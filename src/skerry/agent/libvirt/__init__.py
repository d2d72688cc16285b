"""The driver for real guests. All but `settings` and `images` need the `libvirt` extra."""

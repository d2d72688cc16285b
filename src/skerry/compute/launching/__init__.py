"""Finding a site and a host with room for a launch."""

"""A machine's side of remote upkeep: new keys, a newer map, a restart, a restore."""

"""Real processes under load and faults, recorded from outside and checked afterwards."""

"""The peak on a fleet of many machines, with one command that each of them runs."""

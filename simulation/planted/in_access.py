"""Bugs that let access outlive its end."""

from simulation.planted import Bugs

BUGS = Bugs("fleet")
plant = BUGS.plant


@plant("directory.standing.Standing.is_level", "ended access stays ended")
def trust_a_copy_of_the_directory_of_any_age(_is_level, _standing):
    return True

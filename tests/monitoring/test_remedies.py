"""What the doctor and the example alerts tell an operator to run."""

from pathlib import Path

from skerry.monitoring.troubles import ADVICE

ALERTS = Path(__file__).parents[2] / "examples" / "alerts.yml"


def test_a_held_up_site_is_advised_the_vouch_that_it_takes():
    command = "skerry group vouch --without-witnesses"
    assert command in ADVICE["held_up"]
    assert command in ALERTS.read_text()

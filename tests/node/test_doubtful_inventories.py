"""Files that a CSV reader takes without complaint, and that would give other machines."""

import pytest

from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory
from skerry.runtime.errors import Conflict, Invalid
from tests.node.test_inventory import EXAMPLE

HEADER = "site,kind,name,vcpus,ram_mb,disk_gb,note"


@pytest.fixture
def read(tmp_path):
    def read(*lines):
        (path := tmp_path / "inventory.csv").write_text("\n".join(lines) + "\n")
        return read_inventory(path)

    return read


def hosts(*notes):
    return [f"oslo,host,h{n},144,589824,4000,{note}" for n, note in enumerate(notes)]


@pytest.mark.parametrize(
    "lines",
    [
        [HEADER, *hosts("a", '"', "b")],
        [HEADER, *hosts("a", '"', '"', "b")],
        [HEADER, *hosts("a", '"19 inch', "b", 'or 21"', "c")],
        [HEADER, *hosts("a"), '# Planned,"soon', *hosts("a", "b")[1:]],
        [HEADER, *hosts("a", '"'), "oslo,hots,h9,144,589824,4000,"],
    ],
)
def test_a_quotation_mark_that_swallows_rows_is_refused_with_its_line(read, lines):
    with pytest.raises(Invalid, match="line 3: a quotation mark"):
        read(*lines)


def test_a_note_may_have_several_lines(read):
    assert len(read(HEADER, *hosts('"new host,\nin rack 4, row 2"', '"b" ', "c")).machines) == 3


def test_a_row_above_the_header_is_no_title(read):
    with pytest.raises(Invalid, match=r"line 1: .* above the header"):
        read(*sorted([HEADER, *hosts("a"), "tromso,host,t,144,589824,4000,"]))
    assert len(read("#" + hosts("a")[0], HEADER, *hosts("a")).machines) == 1


@pytest.mark.parametrize("sizes", ["589,824,4000,", "589,824,4000", "589824,4,000", "1024,4,500,"])
def test_a_thousands_comma_does_not_push_a_size_into_the_notes(read, sizes):
    with pytest.raises(Invalid, match=r"line 2: .* comma"):
        read(HEADER, f"oslo,host,big,144,{sizes}")


def test_a_note_may_be_a_number_and_a_row_may_end_in_a_comma(read):
    assert len(read(HEADER, "oslo,host,a,8,16384,500,101", "oslo,host,b,8,512,100,,").machines) == 2


def test_a_changed_position_is_refused(read, tmp_path):
    header, *rows = EXAMPLE.splitlines()

    def at(x_ms):
        return read(f"{header},x_ms,y_ms", *(f"{row},{x_ms},0" for row in rows))

    with Register.create(tmp_path / "fleet", at(4)) as register:
        assert register.add(at(4)) == register.add(read(EXAMPLE)) == []
        with pytest.raises(Conflict, match="another position"):
            register.add(at(90))


@pytest.mark.parametrize(
    "sizes", ["64;262144;931.513", "64;262144;931,513", "64;262,144;931.513", "64.000;262144;900"]
)
def test_a_size_that_may_have_decimals_is_not_read_as_thousands(read, sizes):
    with pytest.raises(Invalid, match=r"line 2: .* decimals or thousands"):
        read(HEADER.replace(",", ";"), f"oslo;host;a;{sizes}")


@pytest.mark.parametrize(
    "sizes", ["262.144;4.000", "262,144;4,000", "262144;4,000.00", "512;4 000"]
)
def test_a_mark_that_the_row_settles_separates_thousands(read, sizes):
    (machine,) = read(HEADER.replace(",", ";"), f"oslo;host;a;64;{sizes}").machines
    assert machine.hosts[0].disk_gb == 4000

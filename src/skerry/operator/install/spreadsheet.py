"""An inventory as a CSV file, one row a machine, in the forms that spreadsheets save."""

import csv
import io
import math
import re
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

from skerry.compute.orders import HostSpec
from skerry.node.config import is_loopback
from skerry.operator.install.inventory import Inventory, Machine, Site, check_hosts, endpoint
from skerry.runtime.errors import Invalid

NODE_PORT = 7400
API_PORT = 8774
MAX_FILE_BYTES = 64 << 20
MAX_ROWS_ABOVE_HEADER = 50
MAX_REPORTED_FAULTS = 10
REQUIRED_COLUMNS = ("site", "kind", "name")
COLUMNS = (
    *REQUIRED_COLUMNS,
    "parent",
    *("region", "address", "wan_address", "api", "vcpus", "ram_mb", "disk_gb", "x_ms", "y_ms"),
)
KINDS = ("node", "region_node", "index_node", "host")
_WHOLE_NUMBER = re.compile(r"\+?(\d+|[1-9]\d{0,2}([ ,.'\u2019\u00a0\u202f])\d{3}(?:\2\d{3})*)")
_MAY_HAVE_DECIMALS = re.compile(r"\+?\d{1,3}([.,])\d{3}")
_ZERO_DECIMALS = re.compile(r"[.,]0{1,2}$")
_MAY_BE_DIGITS = ("site", "name", "region", "parent", "vcpus", "ram_mb", "disk_gb", "x_ms", "y_ms")
# A size that no host has, and then what may be the rest of it.
_SPLIT_SIZE = {"ram_mb": r"\d{1,3},\d{3}", "disk_gb": r"\d{1,2},\d{3}"}
# A formula that failed leaves "#N/A", "#REF!", "#NAME?" or the like.
_COMMENT = re.compile(r"#(?!N/A$|[A-Z/0]+[!?]$)")

Row = dict[str, str]


def default_api(address: str) -> str:
    return f"https://{address.rpartition(':')[0]}:{API_PORT}"


def read_inventory(path: Path) -> Inventory:
    sites: dict[str, Site] = {}
    machines: dict[str, tuple[int, Machine]] = {}
    replicas: dict[tuple[str, str, str], int] = {}
    faults: list[str] = []
    for line, row in _rows(path):
        try:
            if not row["site"]:
                raise ValueError("`site` is empty; every row names its site")
            _note_site(sites, row)
            machine = _machine(row, sites.get(row["site"]))
            if machine.name in machines:
                raise ValueError(f"{machine.name} is also on line {machines[machine.name][0]}")
            check_hosts(machine)
            _note_replica(replicas, machine, line)
            machines[machine.name] = line, machine
        except ValueError as fault:
            faults.append(f"{path}, line {line}: {fault}.")
    if faults:
        summary = f"Nothing was imported. Rows at fault: {len(faults)}."
        raise Invalid("\n".join([*faults[:MAX_REPORTED_FAULTS], summary]))
    if not machines:
        raise Invalid(f"{path} has a header but no machines.")
    return Inventory(list(sites.values()), [machine for _, machine in machines.values()])


def _rows(path: Path) -> Iterator[tuple[int, Row]]:
    if path.stat().st_size > MAX_FILE_BYTES:
        raise Invalid(f"{path} is larger than {MAX_FILE_BYTES >> 20} MiB. Split it.")
    try:
        text = path.read_text(encoding="utf-8-sig")
        delimiter, header_line, header = _find_header(path, text)
        reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True)
        next_line = 1
        for cells in reader:
            line, next_line = next_line, reader.line_num + 1
            if any(_swallows_rows(cell, delimiter, header) for cell in cells):
                raise Invalid(
                    f"{path}, line {line}: a quotation mark opens a cell that takes in later rows. "
                    "Close it or remove it."
                )
            cells = [cell.strip() for cell in cells]
            if not any(cells) or [_label(cell) for cell in cells] == header:
                continue
            # In a column of the operator's own, such as a rack's number, "#" is only text.
            if _COMMENT.match(cells[0]) and (header[0] in COLUMNS or not any(cells[1:])):
                continue
            row = dict.fromkeys(COLUMNS, "") | dict(zip(header, cells, strict=False))
            if line <= header_line:
                if _label(row["kind"]) in KINDS:
                    raise Invalid(f"{path}, line {line}: a machine stands above the header.")
            elif any(cells[len(header) :]):
                raise Invalid(f"{path}, line {line}: more cells than the header has.")
            elif delimiter == "," and _has_split_number(header, cells):
                raise Invalid(
                    f"{path}, line {line}: a comma seems to split a number in two. Write numbers "
                    "without one, and give the row no more cells than the header."
                )
            else:
                yield line, row
    except UnicodeDecodeError:
        raise Invalid(f"{path} is not UTF-8 text. Save it as 'CSV UTF-8'.") from None
    except csv.Error as error:
        raise Invalid(f"{path} is not a CSV file: {error}.") from None


def _swallows_rows(cell: str, delimiter: str, header: list[str]) -> bool:
    """A note may have several lines, so it is judged by whether one of them reads as a row."""
    lines = [line.split(delimiter) for line in cell.split("\n")] if "\n" in cell else []
    return any(
        len(parts) >= len(header)
        or (len(parts) >= len(REQUIRED_COLUMNS) and any(_label(part) in KINDS for part in parts))
        for parts in lines
    )


def _has_split_number(header: list[str], cells: list[str]) -> bool:
    """An unquoted 589,824 pushes the row's last number into a column that is not read for it."""
    named = list(zip(header, cells, strict=False))
    if not any(cell.isdigit() and column not in _MAY_BE_DIGITS for column, cell in named):
        return False
    return len(cells) > len(header) or any(
        re.fullmatch(_SPLIT_SIZE[column], f"{cell},{following}")
        for (column, cell), (_, following) in pairwise(named)
        if column in _SPLIT_SIZE
    )


def _find_header(path: Path, text: str) -> tuple[str, int, list[str]]:
    """The header settles the delimiter, and whatever stands above it is a title."""
    for number, line in enumerate(text.split("\n")[:MAX_ROWS_ABOVE_HEADER], 1):
        for delimiter in ",;\t|":
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
            header = [_label(cell) for cell in cells]
            if set(REQUIRED_COLUMNS) <= set(header):
                if twice := [column for column in COLUMNS if header.count(column) > 1]:
                    raise Invalid(f"{path}, line {number}: two columns are named {twice[0]}.")
                return delimiter, number, header
    raise Invalid(f"{path} has no header row with the columns {', '.join(REQUIRED_COLUMNS)}.")


def _label(text: str) -> str:
    """Both "RAM (MB)" and "ram-mb" mean ram_mb."""
    return "_".join(re.findall(r"[a-z0-9]+", text.lower()))


def _note_site(sites: dict[str, Site], row: Row) -> None:
    name, known = row["site"], sites.get(row["site"])
    region = row["region"] or (known.region if known else "")
    position = (_decimal(row, "x_ms"), _decimal(row, "y_ms")) if row["x_ms"] or row["y_ms"] else ()
    if known and region != known.region:
        raise ValueError(f"{name} is in {known.region} on an earlier line, and in {region} here")
    if known and position and known.position not in ((), position):
        raise ValueError(f"{name} has another position on an earlier line")
    parent = row["parent"] or (known.parent if known else "")
    if known and known.parent not in ("", parent):
        raise ValueError(f"{name} has the parent {known.parent} on an earlier line")
    if region:
        sites[name] = Site(name, region, position or (known.position if known else ()), parent)
    elif parent:
        raise ValueError(f"`region` is empty on the first row of {name}")


def _note_replica(lines: dict[tuple[str, str, str], int], machine: Machine, line: int) -> None:
    """Loopback is for trials, which have only one machine."""
    if machine.group and not is_loopback(host := endpoint(machine.address)[0]):
        first = lines.setdefault((machine.group, machine.site, host), line)
        if first != line:
            raise ValueError(
                f"{host} already has a node of {machine.group}, on line {first}; a group's nodes "
                "need different machines"
            )


def _machine(row: Row, site: Site | None) -> Machine:
    kind, name = _label(row["kind"]), row["name"]
    if kind not in KINDS:
        choices = ", ".join(known.replace("_", " ") for known in KINDS)
        raise ValueError(f"`kind` is {row['kind']!r}; use one of: {choices}")
    if not name:
        raise ValueError("`name` is empty")
    if kind == "host":
        vcpus, ram_mb, disk_gb = (
            _whole_number(row, column) for column in ("vcpus", "ram_mb", "disk_gb")
        )
        return Machine(name, "agent", row["site"], hosts=(HostSpec(name, vcpus, ram_mb, disk_gb),))
    if site is None:
        raise ValueError(f"`region` is empty on the first row of {row['site']}")
    if not row["address"]:
        raise ValueError("a node needs an `address`")
    group = site.name if kind == "node" else site.region
    address = _with_port(row["address"])
    return Machine(
        name=f"{group}/{name.removeprefix(f'{group}/')}",
        role="site" if kind == "node" else "region",
        site=site.name,
        address=address,
        wan_address=_with_port(row["wan_address"]) if row["wan_address"] else "",
        api=(row["api"].rstrip("/") or default_api(address)) if kind == "node" else "",
        keeps_index=kind == "index_node",
    )


def _with_port(address: str) -> str:
    if address.count(":") > 1 and not address.startswith("["):
        if re.search(r"::.+:[1-9]\d{3,4}$", address):
            raise ValueError(f"{address} may end in a port; write [ADDRESS] or [ADDRESS]:PORT")
        address = f"[{address}]"
    return address if re.search(r":[^\]]*$", address) else f"{address}:{NODE_PORT}"


def _whole_number(row: Row, column: str) -> int:
    match = _WHOLE_NUMBER.fullmatch(_ZERO_DECIMALS.sub("", row[column]))
    if not match or not (number := int(re.sub(r"\D", "", match[1]))):
        raise ValueError(f"`{column}` is {row[column]!r}; a host needs a whole number above 0")
    # No host has under 1,000 MB, so the same mark in its memory can only separate thousands.
    doubt = _MAY_HAVE_DECIMALS.fullmatch(row[column])
    if doubt and doubt[1] not in _ZERO_DECIMALS.sub("", row["ram_mb"]):
        raise ValueError(
            f"`{column}` is {row[column]!r}, where {doubt[1]!r} may mark decimals or thousands; "
            "write a whole number in digits alone"
        )
    return number


def _decimal(row: Row, column: str) -> float:
    """A position is under a second, so a comma in it is a decimal mark."""
    try:
        number = float(row[column].replace(",", ".").replace("\u2212", "-"))
    except ValueError:
        number = math.nan
    if not math.isfinite(number):
        raise ValueError(f"`{column}` is {row[column]!r}, which is not a number")
    return number

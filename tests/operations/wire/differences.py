"""What one release may send that another cannot decode, or would take for something else."""

from itertools import zip_longest


def differences(sent, read, place):
    """Both are lists of forms from `shapes.py`. A place is the nearest field that has a name."""
    if any(form["kind"] in ("any", "raw") for form in read):
        return
    for form in sent:
        match = next((each for each in read if _takes(each, form)), None)
        if match is None:
            yield f"{place}: {form.get('value', form.get('name', form['kind']))} is unknown"
        elif "fields" in form:
            yield from _of_fields(form, match, place)
        else:
            for name, bound in match.get("bounds", {}).items():
                if not _is_within(name, form.get("bounds", {}).get(name), bound):
                    yield f"{place}: {name} is stricter"
            for ours, theirs in zip(form.get("parts", ()), match.get("parts", ()), strict=True):
                yield from differences(ours, theirs, place)


def _takes(reader, form):
    is_alike = (reader["kind"], reader.get("tag")) == (form["kind"], form.get("tag"))
    return is_alike and ("value" not in reader or reader["value"] == form.get("value"))


def _is_within(name, ours, theirs):
    if ours is None or name == "pattern":
        return ours == theirs
    return ours <= theirs if name in ("le", "lt", "max_length") else ours >= theirs


def _of_fields(sent, read, place):
    owner = read.get("name", place)
    if sent["kind"] == "array":
        pairs = zip_longest(sent["fields"], read["fields"])
    else:
        ours, theirs = ({field[0]: field for field in each["fields"]} for each in (sent, read))
        pairs = ((ours.get(name), theirs.get(name)) for name in ours | theirs)
    for index, (our, their) in enumerate(pairs):
        name, is_required, forms = their or our
        at = f"{owner}.{name or index}"
        if their is None:
            if read["is_closed"]:
                yield f"{at}: one too many"
        elif our is None:
            if is_required:
                yield f"{at}: missing"
        else:
            if name and our[0] not in ("", name):
                yield f"{at}: is given {our[0]}"
            yield from differences(our[2], forms, at)

"""Prints, as JSON, the shape of all that the importable release of Skerry can send to a peer."""

import gc
import importlib
import json
import pkgutil
from collections import defaultdict

import msgspec
from msgspec import inspect

import skerry
from skerry.net.channel import Method

# A worker of another release is turned away.
LOCAL = "skerry.node.workers"
BOUNDS = ("ge", "gt", "le", "lt", "min_length", "max_length", "pattern")


def shape(node, within=()):
    """A list of the forms that a value may take."""
    match node:
        case inspect.Metadata():
            return shape(node.type, within)
        case inspect.UnionType():
            return [form for each in node.types for form in shape(each, within)]
        case inspect.CustomType() if node.cls is object:
            return [{"kind": "any"}]
        case inspect.LiteralType():
            return [{"kind": type(each).__name__, "value": each} for each in node.values]
        case inspect.EnumType():
            return shape(inspect.LiteralType(tuple(each.value for each in node.cls)))
        case inspect.StructType() if node.cls in within:
            return [{"kind": "recursion"}]
        case inspect.StructType():
            inner = (*within, node.cls)
            return [
                {
                    "kind": "array" if node.array_like else "object",
                    "name": node.cls.__name__,
                    "tag": node.tag,
                    "is_closed": node.forbid_unknown_fields,
                    "fields": [
                        (each.encode_name, each.required, shape(each.type, inner))
                        for each in node.fields
                    ],
                }
            ]
        case inspect.TupleType():
            fields = [("", True, shape(each, within)) for each in node.item_types]
            return [{"kind": "array", "is_closed": True, "fields": fields}]
        case inspect.NamedTupleType():
            fields = [(each.name, each.required, shape(each.type, within)) for each in node.fields]
            name = node.cls.__name__
            return [{"kind": "array", "name": name, "is_closed": True, "fields": fields}]
        case inspect.CollectionType():
            form = {"kind": "list", "parts": [shape(node.item_type, within)]}
        case inspect.DictType():
            parts = [shape(node.key_type, within), shape(node.value_type, within)]
            form = {"kind": "dict", "parts": parts}
        case _:
            assert not hasattr(node, "fields"), node
            form = {"kind": type(node).__name__.removesuffix("Type").lower()}
    bounds = {name: bound for name in BOUNDS if (bound := getattr(node, name, None)) is not None}
    return [form | {"bounds": bounds}]


def types_by_name():
    """Calls and records go by their names on the wire. Other structs travel inside bytes."""
    for module in pkgutil.walk_packages(skerry.__path__, "skerry."):
        if not module.name.endswith("__main__"):
            importlib.import_module(module.name)
    found, structs = {}, defaultdict(set)
    for each in gc.get_objects():
        if issubclass(type(each), Method):
            found[f"request {each.name}"] = each.decode_request.__self__.type
            # A search unpacks its reply with the decoder that it keeps in `_decode`.
            found[f"reply {each.name}"] = getattr(each, "_decode", each.decode_reply).__self__.type
    for struct in _subclasses(msgspec.Struct):
        if "schema" in vars(struct) and "schema" not in struct.__struct_fields__:
            found[f"record {struct.schema.name}"] = struct
        elif struct.__struct_config__.array_like and not struct.__module__.startswith(LOCAL):
            structs[f"struct {struct.__module__.split('.')[1]}.{struct.__name__}"].add(struct)
    for name, namesakes in structs.items():
        for struct in namesakes:
            found[f"{name} in {struct.__module__}" if len(namesakes) > 1 else name] = struct
    return found


def _subclasses(kind):
    for each in kind.__subclasses__():
        yield each
        yield from _subclasses(each)


if __name__ == "__main__":
    types = types_by_name()
    print(json.dumps({name: shape(inspect.type_info(kind)) for name, kind in types.items()}))

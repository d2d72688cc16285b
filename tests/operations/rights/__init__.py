"""Every call between Skerry's processes, and whose certificate may make it.

Each file but `callers.py` has the rows of one part of the product.
"""

import importlib
import pkgutil

RIGHTS = {
    call: callers
    for table in pkgutil.iter_modules(__path__)
    if table.name != "callers"
    for call, callers in importlib.import_module(f"{__name__}.{table.name}").RIGHTS.items()
}

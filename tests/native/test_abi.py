"""The module declares Python's ABI itself, so the compiler checks that against the real headers."""

import re
import shutil
import subprocess
import sysconfig
from pathlib import Path

import pytest

SOURCE = Path(__file__).parents[2] / "src" / "native"
HEADERS = Path(sysconfig.get_path("include"))
REAL = "#define Py_LIMITED_API 0x030b0000\n#include <Python.h>\n#include <structmember.h>\n"
LAYOUT = """
#include "abi.h"
int printf(const char *, ...);
int main(void) {
    long facts[] = {
        sizeof(PyObject), offsetof(PyObject, ob_type), sizeof(PyMethodDef), sizeof(PyMemberDef),
        sizeof(PyType_Slot), sizeof(PyType_Spec), offsetof(PyType_Spec, flags),
        sizeof(PyModuleDef), offsetof(PyModuleDef, m_name), offsetof(PyModuleDef, m_size), %s
    };
    for (size_t i = 0; i < sizeof facts / sizeof *facts; i++) printf("%%ld ", facts[i]);
}
"""

pytestmark = pytest.mark.skipif(
    not (shutil.which("cc") and (HEADERS / "Python.h").exists()),
    reason="needs a C compiler and Python's headers",
)


def compile_c(text, *flags):
    command = ["cc", "-xc", "-", f"-I{HEADERS}", f"-I{SOURCE}", "-Werror", *flags]
    done = subprocess.run(command, input=text, text=True, capture_output=True)
    assert done.returncode == 0, done.stderr


def test_every_declaration_constant_and_layout_is_pythons_own(tmp_path):
    constants = re.findall(r"#define (\w+) [\d(](?!&)", (SOURCE / "abi.h").read_text())
    assert len(constants) > 10
    printed = []
    for prelude in ("", REAL):
        compile_c(prelude + LAYOUT % ", ".join(constants), "-o", tmp_path / "layout")
        printed.append(subprocess.check_output(tmp_path / "layout"))
    assert printed[0] == printed[1]


@pytest.mark.parametrize("path", sorted(SOURCE.glob("*.c")), ids=lambda path: path.name)
def test_it_compiles_without_a_warning(path):
    compile_c(path.read_text(), "-Wall", "-fsyntax-only")

"""Builds skerry.native. On a machine with no C compiler, pip fetches one for the build."""

import os
import shlex
import subprocess
import sys
from glob import glob

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SYSTEM_COMPILER = shlex.split(os.environ.get("CC", "cc"))
FETCHED_COMPILER = [sys.executable, "-m", "ziglang", "cc"]
FLAGS = ["-std=gnu11", "-O2", "-shared", "-fPIC", "-fvisibility=hidden", "-fno-plt", "-pthread"]


def has_compiler() -> bool:
    trial = [*SYSTEM_COMPILER, "-xc", "-", "-shared", "-o", os.devnull]
    try:
        done = subprocess.run(trial, input=b"#include <pthread.h>", capture_output=True)
    except OSError:
        return False
    return done.returncode == 0


class Build(build_ext):
    """Not with Python's own flags, which name the compiler that Python was built with."""

    def build_extension(self, extension: Extension) -> None:
        target = self.get_ext_fullpath(extension.name)
        os.makedirs(os.path.dirname(target), exist_ok=True)
        compiler = SYSTEM_COMPILER if has_compiler() else FETCHED_COMPILER
        subprocess.run([*compiler, *FLAGS, *extension.sources, "-o", target], check=True)


sources, headers = (sorted(glob(f"src/native/*.{suffix}")) for suffix in "ch")
setup(
    ext_modules=[Extension("skerry.native", sources, depends=headers, py_limited_api=True)],
    cmdclass={"build_ext": Build},
    setup_requires=[] if has_compiler() else ["ziglang==0.17.1"],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)

#!/usr/bin/env python3
"""Usage: run_case.py FEATURE/NAME [--control] [--keep] [OPTION...]

Runs `cases/FEATURE/NAME.py` on real processes, in its own network namespace. It exits with 0 if
the product behaves as promised, with 1 and a line `BUG: ...` if it does not, and with 2 if the
set-up failed. `--control` omits the case's trigger, and `--keep` keeps the nodes' files and logs.
QUAYVOX and QUAYVOX_LIBRARY name other builds than those in target/debug.
"""

import os
import runpy
import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = DIRECTORY.parents[1] / "target/debug"

if len(sys.argv) < 2 or not (path := DIRECTORY / f"cases/{sys.argv[1]}.py").exists():
    print(__doc__, file=sys.stderr)
    sys.exit(2)
os.environ.setdefault("QUAYVOX", str(BUILD_DIRECTORY / "quayvox"))
os.environ.setdefault("QUAYVOX_LIBRARY", str(BUILD_DIRECTORY / "deps/libquayvox_ffi.so"))
os.environ["OPENBLAS_NUM_THREADS"] = "1"
sys.argv = sys.argv[1:]
runpy.run_path(str(path), run_name="__main__")

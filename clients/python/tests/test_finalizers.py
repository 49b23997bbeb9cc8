"""Tests a blocking client that a finalizer uses. Each case has its own process, because a failure hangs all clients."""

import subprocess
import sys

import pytest

PROLOGUE = """
import os, tidemark
from tidemark._blocking import _run_coroutine

def iterate_rows():
    with tidemark.Client.connect([os.environ["PLAINTEXT_ADDRESS"]], timeout=30) as client:
        try:
            yield
        finally:
            try:
                client.get("finalizer")
            except RuntimeError:
                os.write(1, b"refused")

generators = [iterate_rows()]
next(generators[0])
"""
FINALIZE_ON_LOOP_THREAD = """
async def finalize_generator():
    generators.clear()

_run_coroutine(finalize_generator())
"""


@pytest.mark.parametrize("epilogue", ["", FINALIZE_ON_LOOP_THREAD], ids=["exit", "loop_thread"])
def test_finalizer_does_not_hang(epilogue: str) -> None:
    result = subprocess.run([sys.executable, "-c", PROLOGUE + epilogue], capture_output=True, timeout=60, check=True)
    assert result.stdout == b"refused"
    assert b"Traceback" not in result.stderr

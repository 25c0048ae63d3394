import signal
import subprocess
import sys

SIGNAL_IN_CALLBACK = """
import ctypes, signal, time
from spectrum_watch.cli import main

def run_command(_):
    ctypes.CFUNCTYPE(None)(lambda: signal.raise_signal(signal.SIGTERM))()
    time.sleep(20)

main._run_command = run_command
main.main()
"""


def test_signal_during_a_callback_from_c_stops_the_command():
    result = subprocess.run([sys.executable, "-c", SIGNAL_IN_CALLBACK], capture_output=True)
    assert (result.returncode, result.stderr) == (128 + signal.SIGINT, b"")

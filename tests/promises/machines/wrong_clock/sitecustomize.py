"""Makes `time.time` wrong by the number of seconds in the file that STORM_CLOCK names, which may change.

Python loads this module at its start, because its folder is on PYTHONPATH. The dates of files stay right, and
so does `datetime.now`.
"""

import mmap
import os
import struct
import time

with open(os.environ["STORM_CLOCK"], "rb") as file:
    _error = mmap.mmap(file.fileno(), 8, prot=mmap.PROT_READ)
_true_time = time.time
time.time = lambda: _true_time() + struct.unpack("q", _error)[0]

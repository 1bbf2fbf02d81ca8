"""Runs a program under the limits that a systemd unit puts on system calls, without systemd.

    python confinement.py UNIT_FILE PROGRAM [ARGUMENT...]

A call that the unit's filter lacks always kills, so that nothing hides behind an error that is ignored.
"""

import ctypes
import errno
import os
import re
import socket
import subprocess
import sys
from pathlib import Path

ALLOW, KILL_PROCESS, FAIL_WITH = 0x7FFF0000, 0x80000000, 0x00050000  # The actions of libseccomp.
EQUALS = 4  # Its SCMP_CMP_EQ.
PR_SET_MDWE, REFUSE_EXEC_GAIN = 65, 1
ADDRESS_FAMILIES = 46


class Comparison(ctypes.Structure):
    _fields_ = (("argument", ctypes.c_uint), ("operator", ctypes.c_int), ("values", ctypes.c_uint64 * 2))


def load_filter(default, rules):
    """Each rule is an action, the name of a call, and optionally the value of its first argument."""
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    handle = ctypes.c_void_p(seccomp.seccomp_init(ctypes.c_uint32(default)))
    for action, name, *first in rules:
        number = seccomp.seccomp_syscall_resolve_name(name.encode())
        comparison = ctypes.byref(Comparison(0, EQUALS, (*first,)))
        seccomp.seccomp_rule_add_array(handle, ctypes.c_uint32(action), number, len(first), comparison)
    assert seccomp.seccomp_load(handle) == 0


def expand(names):
    listing = subprocess.check_output(
        ["systemd-analyze", "syscall-filter"], text=True, stderr=subprocess.DEVNULL
    )
    groups = {
        name: re.findall(r"^\s+([@\w-]+)$", members, re.MULTILINE)
        for name, members in re.findall(r"^(@[\w-]+)\n((?: +.+\n)+)", listing, re.MULTILINE)
    }
    while not groups.keys().isdisjoint(names):
        names = {member for name in names for member in groups.get(name, [name])}
    return {*names}


def confine(unit):
    def values(setting):
        return re.findall(rf"^{setting}=(.+)", unit, re.MULTILINE)

    allowed = set()
    for line in values("SystemCallFilter"):
        calls = expand(line.removeprefix("~").split())
        allowed = allowed - calls if line.startswith("~") else allowed | calls
    if values("MemoryDenyWriteExecute"):
        ctypes.CDLL(None).prctl(PR_SET_MDWE, REFUSE_EXEC_GAIN, 0, 0, 0)  # Since Linux 6.3.
    families = {getattr(socket, name) for name in values("RestrictAddressFamilies")[0].split()}
    refused = [
        (FAIL_WITH | errno.EAFNOSUPPORT, "socket", one) for one in {*range(ADDRESS_FAMILIES)} - families
    ]
    refused += [
        (FAIL_WITH | errno.EPERM, name) for name in ("unshare", "setns") if values("RestrictNamespaces")
    ]
    load_filter(ALLOW, refused)
    if allowed:
        # Root alone makes SQLite give its files away, and no unit runs as root.
        load_filter(
            KILL_PROCESS, [(ALLOW, name) for name in allowed | ({"fchown"} if not os.getuid() else set())]
        )


if __name__ == "__main__":
    confine(Path(sys.argv[1]).read_text())
    os.execv(sys.argv[2], sys.argv[2:])

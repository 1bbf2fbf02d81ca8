"""Bindings for the Windows API functions that Python lacks. A function that fails raises OSError."""

import contextlib
import ctypes
import functools
import re
import sys
from collections.abc import Callable, Iterator
from ctypes import byref, c_size_t
from ctypes.wintypes import BOOL, DWORD, HANDLE, LARGE_INTEGER, LPCWSTR, LPVOID, LPWSTR
from typing import Any

assert sys.platform == "win32"

_INVALID_HANDLE = HANDLE(-1).value
_THIS_PROCESS = HANDLE(-1)
_TOKEN_QUERY, _TOKEN_USER = 8, 1
_PROCESS_POWER_THROTTLING, _THROTTLING_VERSION, _IGNORE_TIMER_RESOLUTION = 4, 1, 4
_SDDL_REVISION = 1
_OWNER, _DACL, _PROTECTED_DACL = 1, 4, 0x80000000
# Large enough for any security descriptor, because an access control list is limited to 64 KiB.
_MAX_DESCRIPTOR = 1 << 17

_kernel = ctypes.WinDLL("kernel32", use_last_error=True)
_security = ctypes.WinDLL("advapi32", use_last_error=True)


def _bind(function: Any, *arguments: Any, result: Any = BOOL) -> Callable[..., Any]:
    def check(outcome: Any, *_: object) -> Any:
        if not outcome or outcome == _INVALID_HANDLE:
            raise ctypes.WinError(ctypes.get_last_error())
        return outcome

    function.argtypes, function.restype, function.errcheck = arguments, result, check
    return function  # type: ignore[no-any-return]


CancelIoEx = _bind(_kernel.CancelIoEx, HANDLE, LPVOID)
CloseHandle = _bind(_kernel.CloseHandle, HANDLE)
CreateDirectory = _bind(_kernel.CreateDirectoryW, LPCWSTR, LPVOID)
CreateFile = _bind(_kernel.CreateFileW, LPCWSTR, DWORD, DWORD, LPVOID, DWORD, DWORD, HANDLE, result=HANDLE)
DeviceIoControl = _bind(_kernel.DeviceIoControl, HANDLE, DWORD, LPVOID, DWORD, LPVOID, DWORD, LPVOID, LPVOID)
FlushFileBuffers = _bind(_kernel.FlushFileBuffers, HANDLE)
GetFileInformationByHandleEx = _bind(_kernel.GetFileInformationByHandleEx, HANDLE, DWORD, LPVOID, DWORD)
LockFile = _bind(_kernel.LockFile, HANDLE, DWORD, DWORD, DWORD, DWORD)
MoveFileEx = _bind(_kernel.MoveFileExW, LPCWSTR, LPCWSTR, DWORD)
ReadFile = _bind(_kernel.ReadFile, HANDLE, LPVOID, DWORD, LPVOID, LPVOID)
SetEndOfFile = _bind(_kernel.SetEndOfFile, HANDLE)
SetFilePointerEx = _bind(_kernel.SetFilePointerEx, HANDLE, LARGE_INTEGER, LPVOID, DWORD)
WriteFile = _bind(_kernel.WriteFile, HANDLE, LPVOID, DWORD, LPVOID, LPVOID)

_GetProcessMemoryInfo = _bind(_kernel.K32GetProcessMemoryInfo, HANDLE, LPVOID, DWORD)
_OpenProcessToken = _bind(_security.OpenProcessToken, HANDLE, DWORD, LPVOID)
_GetTokenInformation = _bind(_security.GetTokenInformation, HANDLE, DWORD, LPVOID, DWORD, LPVOID)
_GetFileSecurity = _bind(_security.GetFileSecurityW, LPCWSTR, DWORD, LPVOID, DWORD, LPVOID)
_SetFileSecurity = _bind(_security.SetFileSecurityW, LPCWSTR, DWORD, LPVOID)
_GetObjectSecurity = _bind(_security.GetKernelObjectSecurity, HANDLE, DWORD, LPVOID, DWORD, LPVOID)
_SidToText = _bind(_security.ConvertSidToStringSidW, LPVOID, LPVOID)
_DescriptorFromText = _bind(
    _security.ConvertStringSecurityDescriptorToSecurityDescriptorW, LPCWSTR, DWORD, LPVOID, LPVOID
)
_DescriptorToText = _bind(
    _security.ConvertSecurityDescriptorToStringSecurityDescriptorW, LPVOID, DWORD, DWORD, LPVOID, LPVOID
)


class SecurityAttributes(ctypes.Structure):
    """The SECURITY_ATTRIBUTES structure of the Windows API."""

    _fields_ = (("length", DWORD), ("descriptor", LPVOID), ("inherit_handle", BOOL))


class _MemoryCounters(ctypes.Structure):
    _fields_ = (
        ("length", DWORD),
        ("faults", DWORD),
        ("peak_working_set", c_size_t),
        ("working_set", c_size_t),
        ("others", c_size_t * 6),
    )


@contextlib.contextmanager
def closing_handle(handle: Any) -> Iterator[Any]:
    try:
        yield handle
    finally:
        CloseHandle(handle)


def keep_timer_resolution() -> None:
    """Stops Windows 11 from ignoring `timeBeginPeriod` while the process has no visible window.

    Earlier versions never do that, and lack this setting.
    """
    state = (DWORD * 3)(_THROTTLING_VERSION, _IGNORE_TIMER_RESOLUTION, 0)  # The last turns the policy off.
    with contextlib.suppress(AttributeError, OSError):
        set_information = _bind(_kernel.SetProcessInformation, HANDLE, DWORD, LPVOID, DWORD)
        set_information(_THIS_PROCESS, _PROCESS_POWER_THROTTLING, state, ctypes.sizeof(state))


def working_set_bytes() -> int:
    counters = _MemoryCounters()
    _GetProcessMemoryInfo(_THIS_PROCESS, byref(counters), ctypes.sizeof(counters))
    return int(counters.working_set)


@functools.cache
def owner_only_security_attributes() -> SecurityAttributes:
    """Returns permissions that give only the current user access, and that a folder's contents inherit."""
    token, user, sid, descriptor = HANDLE(), (LPVOID * 32)(), LPWSTR(), LPVOID()
    _OpenProcessToken(_THIS_PROCESS, _TOKEN_QUERY, byref(token))
    with closing_handle(token):
        _GetTokenInformation(token, _TOKEN_USER, user, ctypes.sizeof(user), byref(DWORD()))
    _SidToText(user[0], byref(sid))
    us = _take(sid)
    _DescriptorFromText(f"O:{us}D:P(A;OICI;FA;;;{us})", _SDDL_REVISION, byref(descriptor), None)
    return SecurityAttributes(ctypes.sizeof(SecurityAttributes), descriptor, False)


def restrict_to_current_user(path: str) -> None:
    _SetFileSecurity(path, _DACL | _PROTECTED_DACL, owner_only_security_attributes().descriptor)


def copy_access_list(original: str, new: str) -> None:
    descriptor = ctypes.create_string_buffer(_MAX_DESCRIPTOR)
    _GetFileSecurity(original, _DACL, descriptor, len(descriptor), byref(DWORD()))
    _SetFileSecurity(new, _DACL, descriptor)


def is_restricted_to_current_user(path: str) -> bool:
    """Whether only the current user can access a path.

    The system account and administrators are not counted, because they can access anything.
    """
    descriptor = ctypes.create_string_buffer(_MAX_DESCRIPTOR)
    _GetFileSecurity(path, _DACL, descriptor, len(descriptor), byref(DWORD()))
    admitted = set(re.findall(r"\(A;[^)]*;([^;)]+)\)", _text(descriptor, _DACL)))
    us = _text(owner_only_security_attributes().descriptor, _OWNER).removeprefix("O:")
    # An empty list of users means that the file system has no permissions, so everybody has access.
    return bool(admitted) and admitted <= {us, "SY", "BA", "CO", "OW"}


def is_owned_by_current_user(handle: int) -> bool:
    descriptor = ctypes.create_string_buffer(_MAX_DESCRIPTOR)
    _GetObjectSecurity(handle, _OWNER, descriptor, len(descriptor), byref(DWORD()))
    return _text(descriptor, _OWNER) == _text(owner_only_security_attributes().descriptor, _OWNER)


def _text(descriptor: object, part: int) -> str:
    text = LPWSTR()
    _DescriptorToText(descriptor, _SDDL_REVISION, part, byref(text), None)
    return _take(text)


def _take(text: LPWSTR) -> str:
    try:
        return text.value or ""
    finally:
        _kernel.LocalFree(text)

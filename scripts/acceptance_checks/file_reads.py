"""Observes from outside the nodes which files of the object store are read."""

import ctypes
import os
import struct
from pathlib import Path

from .checks import check_condition

# See inotify(7).
IN_ACCESS = 0x1
IN_Q_OVERFLOW = 0x4000
IN_ISDIR = 0x40000000
EVENT_HEADER = struct.Struct("iIII")


class FileReadWatcher:
    """Records reads, by any process, in the directories that exist under `root` now."""

    def __init__(self, root: Path) -> None:
        libc = ctypes.CDLL(None, use_errno=True)
        self.descriptor = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        check_condition(self.descriptor >= 0, f"inotify_init1: {os.strerror(ctypes.get_errno())}")
        self.directories: dict[int, Path] = {}
        for directory, _, _ in os.walk(root):
            watch = libc.inotify_add_watch(self.descriptor, os.fsencode(directory), IN_ACCESS)
            check_condition(
                watch >= 0, f"cannot watch {directory}: {os.strerror(ctypes.get_errno())}"
            )
            self.directories[watch] = Path(directory).relative_to(root)

    def collect_reads(self) -> set[str]:
        """Stops watching, and returns the paths relative to the root."""
        with open(self.descriptor, "rb", buffering=0) as stream:
            events = b"".join(iter(lambda: stream.read(1 << 16), None))
        paths = set()
        offset = 0
        while offset < len(events):
            watch, mask, _, name_length = EVENT_HEADER.unpack_from(events, offset)
            offset += EVENT_HEADER.size + name_length
            check_condition(not mask & IN_Q_OVERFLOW, "the inotify queue has overflowed")
            if mask & IN_ACCESS and not mask & IN_ISDIR:
                name = os.fsdecode(events[offset - name_length : offset].rstrip(b"\0"))
                paths.add(str(self.directories[watch] / name))
        return paths

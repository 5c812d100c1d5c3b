"""A host that uses libsymblock, called through ctypes."""

import ctypes
import os

import pytest

from harness import find_binary

LIBRARY_PATH = find_binary().parents[1] / "lib" / "libsymblock.so"
WRITE_FUA = 0x1


class ErrorInfo(ctypes.Structure):
    _fields_ = [("code", ctypes.c_int), ("message", ctypes.c_char * 508)]


class Completion(ctypes.Structure):
    _fields_ = [("user_data", ctypes.c_size_t), ("result", ctypes.c_int)]


def call_function(function, *arguments):
    """Passes integers as 64 bits, appends the error argument, and raises OSError on failure."""
    error = ErrorInfo()
    result = function(*(ctypes.c_uint64(argument) if isinstance(argument, int) else argument
                        for argument in arguments), ctypes.byref(error))
    if result < 0:
        assert error.code == result
        raise OSError(-result, error.message.decode())


def open_handle(function, *arguments):
    handle = ctypes.c_void_p()
    call_function(function, *arguments, ctypes.byref(handle))
    return handle


def expect_error(code, text):
    return pytest.raises(OSError, match=rf"Errno {code}\].*{text}")


class Host:
    """A cluster handle with the volume "disk" and one queue."""

    DEPTH = 32

    def __init__(self, library, config_path, depth=DEPTH, volume_name="disk"):
        self.library = library
        self.cluster = open_handle(library.symblock_open_cluster, os.fsencode(config_path))
        self.volume = open_handle(library.symblock_open_volume, self.cluster, volume_name.encode())
        self.queue = open_handle(library.symblock_open_queue, self.cluster, depth)

    def close(self):
        call_function(self.library.symblock_close_queue, self.queue)
        self.library.symblock_close_volume(self.volume)
        self.library.symblock_close_cluster(self.cluster)

    def read(self, offset, length):
        buffer = ctypes.create_string_buffer(length)
        call_function(self.library.symblock_read, self.queue, self.volume, offset, length, buffer)
        return buffer.raw

    def write(self, offset, data):
        call_function(self.library.symblock_write, self.queue, self.volume, offset, len(data), data)

    def trim(self, offset, length):
        call_function(self.library.symblock_trim, self.queue, self.volume, offset, length)

    def submit_write(self, offset, data, user_data):
        call_function(self.library.symblock_submit_write, self.queue, self.volume, offset,
                      len(data), data, user_data)

    def submit_write_with_flags(self, offset, data, flags, user_data):
        call_function(self.library.symblock_submit_write_with_flags, self.queue, self.volume,
                      offset, len(data), data, flags, user_data)

    def flush(self):
        call_function(self.library.symblock_flush, self.queue, self.volume)

    def submit_flush(self, user_data):
        call_function(self.library.symblock_submit_flush, self.queue, self.volume, user_data)

    def poll_completions(self, capacity=DEPTH, timeout_ms=-1):
        completions = (Completion * capacity)()
        count = self.library.symblock_poll_completions(self.queue, completions, capacity,
                                                       timeout_ms)
        return [(completion.user_data, completion.result) for completion in completions[:count]]

    def drain_completions(self):
        return sorted(completion for batch in iter(self.poll_completions, [])
                      for completion in batch)

"""Preloaded: while the file named by FULL_DISK_MARKER exists, no new file can be created."""

import errno
import os
import tempfile

create_temporary_file = tempfile.NamedTemporaryFile


def create_file_or_fail(*arguments, **options):
    if os.path.exists(os.environ.get("FULL_DISK_MARKER", "")):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return create_temporary_file(*arguments, **options)


tempfile.NamedTemporaryFile = create_file_or_fail

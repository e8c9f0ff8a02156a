"""A private directory on a read-only file system."""

import errno
from pathlib import Path
from unittest.mock import patch

from shardwire.system.private_files import ensure_private_directory


def test_mode_is_changed_only_if_it_differs(tmp_path):
    tmp_path.chmod(0o755)
    ensure_private_directory(tmp_path)
    assert tmp_path.stat().st_mode & 0o777 == 0o700

    with patch.object(Path, "chmod", side_effect=OSError(errno.EROFS, "read-only")) as chmod:
        ensure_private_directory(tmp_path)
    chmod.assert_not_called()

from shardwire.backup import directory

OLD_ID, NEW_ID = (f"{index:017}-{'0' * 32}" for index in (1, 2))


def test_paused_deletion_cannot_remove_a_file_that_a_later_backup_reuses(tmp_path, monkeypatch):
    backups = directory.ArrayDirectory(tmp_path / "events")
    backups.begin_backup(OLD_ID)
    backups.retain_objects(OLD_ID, ["extent"])
    path = backups.get_object_path("extent")
    path.touch()
    list_directory = directory.os.listdir

    def reuse_file_after_lists_were_read(listed_path):
        if listed_path == path.parent:
            backups.begin_backup(NEW_ID)
            backups.retain_objects(NEW_ID, ["extent"])
        return list_directory(listed_path)

    monkeypatch.setattr(directory.os, "listdir", reuse_file_after_lists_were_read)
    backups.remove_backups([OLD_ID])
    assert path.exists()

# A stolen operator's directory opened every later backup

**Found by** a model, reading what the manual says that each key allows.

**How it showed.** After both authorities were rotated, a copy of the directory from before still decrypted a new backup.

**Cause.** The backups' key came from the first HTTPS authority, which was kept for ever so that any copy would do.

**Fix.** `rotate authority` adds a key to `later-backups.key`. The latest encrypts, and each is tried in turn to decrypt, so the
format is unchanged and old backups open. That rotation was chosen because it already makes every earlier copy useless for a
restore. The key is derived from the new authority's, so a rotation that is interrupted, or finished from a copy, makes the same one.

**Cost.** 0.5.0 cannot open a backup from after such a rotation. Whoever rotated under 0.5.0 after a theft must do so again.

**Tests.** `tests/operations/test_stolen_directory.py` and `test_backup_files.py`.

# A disk replacement could delete the bucket's credentials

Found by an independent model tester's reading of the code; no script.

- **Cause:** the check that a data directory holds no configured file omitted `remote_storage.credentials_file`.
- **Fix:** it includes that file, so `check-config` and `broker replace-disk` refuse such a layout.
- **Test:** `CheckConfigTest`, which fails without the fix.

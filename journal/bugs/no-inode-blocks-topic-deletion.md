# Without a free inode, a deleted topic was never freed

Script: `no-inode-blocks-topic-deletion`. Found by an independent model tester of storage.

- **Showed as:** a topic's segments used up a file system's inodes, and 66 s after its deletion they were still there.
- **Cause:** a broker stores metadata before it acts on it, through a temporary file. `SpaceReserve` released blocks for that, but no inode.
- **Fix:** each reserve also holds four empty files, deletes one when a write finds the disk full, and creates it again afterwards. The WAL's reserve is the same class.
- **Test:** `WalTest.smallFileIsReplacedRepeatedlyWithoutAFreeInode`.
- **Cost:** eight empty files in each data directory.

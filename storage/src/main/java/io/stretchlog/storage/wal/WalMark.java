package io.stretchlog.storage.wal;

/**
 * A point in the WAL from which recovery can replay.
 *
 * @param position the last record before this point
 * @param stamp no later record is in a file with a lower stamp
 * @param walBytes at most the bytes before this point, counted from this boot's replay start
 */
record WalMark(long position, long stamp, long walBytes) {}

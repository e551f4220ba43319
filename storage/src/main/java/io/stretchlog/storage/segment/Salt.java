package io.stretchlog.storage.segment;

/**
 * Binds the header checksums of one segment file to that file and to their positions, so that
 * intact bytes from anywhere else fail them. See journal/misdirected-writes.md.
 */
record Salt(long value) {
  /** Of files from before format version 3, and of the batches inside a compressed block. */
  static final Salt NONE = new Salt(0);

  /** Returns the salt of file {@code fileId}. {@code seed} differs between disks and boots. */
  static Salt create(long seed, long fileId) {
    return new Salt(mixBits(mixBits(seed) + fileId) | 1);
  }

  boolean isPresent() {
    return value != 0;
  }

  /** Returns the value to XOR with the checksum of a header at {@code position}. */
  int computeMask(long position) {
    return isPresent() ? (int) mixBits(value + position) : 0;
  }

  /** The output function of SplitMix64. Stored checksums depend on it. */
  private static long mixBits(long input) {
    long bits = (input ^ (input >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}

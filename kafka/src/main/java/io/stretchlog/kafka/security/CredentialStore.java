package io.stretchlog.kafka.security;

import java.security.MessageDigest;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** Looks up SCRAM credentials. */
@FunctionalInterface
interface CredentialStore {
  @Nullable ScramCredential findCredential(String userName, ScramMechanism mechanism);

  /** Returns whether {@code used} is no longer the user's credential. */
  default boolean isRevoked(String userName, ScramMechanism mechanism, ScramCredential used) {
    ScramCredential current = findCredential(userName, mechanism);
    return current == null || !MessageDigest.isEqual(current.storedKey(), used.storedKey());
  }
}

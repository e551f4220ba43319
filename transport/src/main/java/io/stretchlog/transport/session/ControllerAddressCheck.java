package io.stretchlog.transport.session;

import io.stretchlog.transport.ControllerAddresses;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.proto.Hello;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies the rule of {@link ControllerAddresses} to handshakes, on the control loop. */
final class ControllerAddressCheck {
  /** Also has the address that a controller advertised when it answered at a trusted one. */
  private final Set<Long> trustedHashes = new TreeSet<>();

  private ControllerAddresses addresses = ControllerAddresses.NONE;

  void setAddresses(ControllerAddresses newAddresses) {
    addresses = newAddresses;
    trustedHashes.addAll(hashAddresses(addresses.trusted()));
  }

  /** {@code dialedRoute} is null at the acceptor. */
  Hello.Builder fillHello(Hello.Builder hello, @Nullable Route dialedRoute) {
    return hello
        .addAllTrustedControllerHashes(trustedHashes)
        .addAllKnownControllerHashes(listKnownHashes())
        .setIsTargetTrusted(isTrusted(dialedRoute));
  }

  /** Returns whether {@code hello} lacks the hashes, which every release since 0.2.1 sends. */
  boolean lacksRequiredHashes(Hello hello) {
    return !trustedHashes.isEmpty() && hello.getKnownControllerHashesCount() == 0;
  }

  /** Returns whether {@code peer}, the sender of {@code hello}, is of this node's cluster. */
  boolean admitPeer(PeerAddress peer, Hello hello, @Nullable Route dialedRoute) {
    if (isTrusted(dialedRoute)) {
      // One controller can have several names.
      trustedHashes.add(peer.computeHash());
      return true;
    }
    return hello.getIsTargetTrusted()
        || (areCompatible(trustedHashes, hello.getKnownControllerHashesList())
            && areCompatible(hello.getTrustedControllerHashesList(), listKnownHashes()));
  }

  /** A relay resolves the target's address itself, so only a direct route counts. */
  private boolean isTrusted(@Nullable Route route) {
    return route != null && !route.isRelayed() && addresses.trusted().contains(route.target());
  }

  private List<Long> listKnownHashes() {
    List<Long> hashes = new ArrayList<>(trustedHashes);
    hashes.addAll(hashAddresses(addresses.registered()));
    return hashes;
  }

  private static boolean areCompatible(Collection<Long> trusted, Collection<Long> known) {
    return trusted.isEmpty() || !Collections.disjoint(trusted, known);
  }

  private static List<Long> hashAddresses(List<PeerAddress> addresses) {
    return addresses.stream().map(PeerAddress::computeHash).toList();
  }
}

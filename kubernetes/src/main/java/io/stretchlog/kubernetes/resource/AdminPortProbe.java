package io.stretchlog.kubernetes.resource;

import io.fabric8.kubernetes.api.model.Pod;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/**
 * Tests a controller at its pod's own address. After the deletion of its Node object, the pod is in
 * no Service and its kubelet reports nothing, but its process can still run and vote.
 */
final class AdminPortProbe {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  private AdminPortProbe() {}

  /** Returns false for a pod without an address or an admin port, such as a broker's. */
  static boolean isListening(Pod pod) {
    String address = pod.getStatus().getPodIP();
    return address != null
        && pod.getSpec().getContainers().stream()
            .filter(container -> NodePod.CONTAINER_NAME.equals(container.getName()))
            .flatMap(container -> container.getPorts().stream())
            .filter(port -> "admin".equals(port.getName()))
            .anyMatch(port -> canConnect(new InetSocketAddress(address, port.getContainerPort())));
  }

  private static boolean canConnect(InetSocketAddress address) {
    try (Socket socket = new Socket()) {
      socket.connect(address, CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}

package io.stretchlog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.proto.Hello;
import io.stretchlog.transport.proto.PeerFrame;
import io.stretchlog.transport.session.ConnectionKind;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.CertifiedKey;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.zip.CRC32C;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends a hello from a plain JDK client, which can present certificates that no node would. */
class PeerTlsTest {
  @TempDir Path directory;
  private TestCertificates certificates;
  private LoopbackNode node;

  @BeforeEach
  void startNode() throws IOException {
    certificates = new TestCertificates(directory);
    node =
        new LoopbackNode(LoopbackNode.createConfig(1, "a", certificates.writeFiles(1, "a"), null));
    await()
        .ignoreExceptions()
        .atMost(Duration.ofSeconds(90))
        .until(() -> sendHello(issue("b", "b"), "b").hasWelcome());
  }

  @AfterEach
  void closeNode() {
    node.close();
  }

  @Test
  void claimedRegionMustMatchCertificate() throws Exception {
    assertThat(sendHello(issue("b", "b"), "c").getRefusal())
        .isEqualTo("node 2 claims region 'c', but its certificate is for region 'b'");
  }

  @Test
  void certificateFromAnotherRegionsAuthorityIsRefused() {
    assertThatThrownBy(() -> sendHello(issue("b", "c"), "c")).isInstanceOf(IOException.class);
  }

  @Test
  void clientWithoutCertificateIsRefused() {
    assertThatThrownBy(() -> sendHello(null, "b")).isInstanceOf(IOException.class);
  }

  @Test
  void unhealthyNodeClosesConnectionsBeforeTheHandshake() {
    node.loop.execute(() -> node.transport.addHealthCheck("disk", () -> false));

    await()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(() ->
            assertThatThrownBy(() -> sendHello(issue("b", "b"), "b"))
                .isInstanceOf(IOException.class));
  }

  private CertifiedKey issue(String authorityRegion, String region) {
    return CertificateGenerator.issueCertificate(
        certificates.authorities.get(authorityRegion),
        "node-2",
        region,
        List.of(),
        TestCertificates.VALIDITY);
  }

  private PeerFrame sendHello(CertifiedKey key, String claimedRegion)
      throws IOException, GeneralSecurityException {
    Hello hello =
        Hello.newBuilder()
            .setClusterId("test")
            .setNodeId(2)
            .setRegion(claimedRegion)
            .setTargetNodeId(1)
            .build();
    ByteBuf frame = Unpooled.buffer(256);
    FrameCodec.encode(
        0, Payload.of(PeerFrame.newBuilder().setHello(hello).build()), frame, new CRC32C());
    SSLContext context = createContext(key);
    int port = node.getAddress().port();
    try (Socket socket = new Socket("127.0.0.1", port)) {
      socket.setSoTimeout(60_000);
      OutputStream plaintext = socket.getOutputStream();
      plaintext.write(ByteBufUtil.getBytes(new Preamble(ConnectionKind.CONTROL, true).encode()));
      Socket tls = context.getSocketFactory().createSocket(socket, "127.0.0.1", port, false);
      tls.getOutputStream().write(ByteBufUtil.getBytes(frame));
      DataInputStream input = new DataInputStream(tls.getInputStream());
      int length = input.readInt();
      input.skipNBytes(FrameCodec.HEADER_BYTES - Integer.BYTES);
      return PeerFrame.parseFrom(input.readNBytes(length - 1));
    }
  }

  private SSLContext createContext(CertifiedKey key) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("ca", certificates.authorities.get("a").getCertificate());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    if (key != null) {
      store.setKeyEntry(
          "key", key.getPrivateKey(), new char[0], key.getChain().toArray(X509Certificate[]::new));
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}

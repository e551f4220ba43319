package io.stretchlog.system.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.AdminTokens;
import io.stretchlog.admin.Blocker;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ClusterStatus.Impairment;
import io.stretchlog.admin.ClusterStatus.LinkStatus;
import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.admin.ClusterStatus.PartitionRisk;
import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.admin.EventList;
import io.stretchlog.admin.LatencyInfo;
import io.stretchlog.admin.MoveInfo;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.StatusHistory;
import io.stretchlog.admin.StatusHistory.RegionSample;
import io.stretchlog.controller.admin.AdminCall;
import io.stretchlog.controller.admin.AdminHttpServer;
import io.stretchlog.controller.admin.StatusPage;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.audit.AuditEvent;
import io.stretchlog.metadata.wire.Wire;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The status page in a browser, behind the real HTTP server, with the synthetic status of 90
 * brokers and 15,000 partitions whose third region is backfilling.
 */
@RequiresBrowser
class StatusPageTest {
  private static final String ADMIN_TOKEN = "0123456789abcdef0123456789abcdef";
  private static final String MARKUP = "<img src=x onerror=alert(1)> & \"größe\"";
  private static final List<String> REGIONS = List.of("us-east", "us-central", "us-west");
  private static final int BROKERS_PER_REGION = 30;
  private static final int PARTITION_COUNT = 15_000;
  private static final List<Blocker> BLOCKERS =
      List.of(new Blocker("broker 61 has a gap", 61, 500, List.of("payments-3", MARKUP)));

  private static Browser browser;
  private AdminHttpServer server;
  private URI uri;
  private volatile boolean isStale;
  private volatile int reducedQuorumCount;
  private volatile int startingCount = 1;

  @BeforeAll
  static void startBrowser() {
    browser = new Browser();
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    server =
        new AdminHttpServer(
            new InetSocketAddress("127.0.0.1", 0),
            null,
            REGIONS.getFirst(),
            ADMIN_TOKEN,
            () -> MetadataImage.EMPTY,
            (request, callback) -> callback.accept(createResponse(request.getPath()).build()));
    server.addHandler("/", new StatusPage());
    server.addConstant(
        StatusPage.Links.PATH,
        new StatusPage.Links(
            "us-east", Map.of("us-east", "/east", "us-central", "/central", "us-west", "/west")));
    server.start();
    uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }

  @AfterEach
  void stopServer() {
    browser.openUrl("about:blank");
    server.close();
  }

  @Test
  void rendersAFullSizeClusterWithBoundedLists() throws IOException {
    openPage();
    browser.waitForText("#explanation", "Region us-west has 15,000 replicas backfilling.");
    browser.waitForText("#brokers", "Degraded: its disk is full");
    browser.waitForText("#backfill", "25%");
    browser.waitForText("#risks", "and 14,900 more");
    browser.waitForText("#moves", "and 900 more");
    browser.waitForText("#throughput", "us-east 132,000");
    // 98% of the requests are in the bucket from 20 to 25 ms, and the rest in that from 40 to 50.
    browser.waitForText("#latency", "us-east 45 ms");
    browser.waitForText("#latency", "50 min ago");
    browser.waitForText("#stages", "250.0 ms");
    browser.waitForText("#states", "20 min");
    browser.waitForText("#events", "<img src=x>");
    browser.waitForText("#events", "and 10 older events");
    assertThat(browser.countElements("#brokers tbody tr")).isEqualTo(90);
    assertThat(browser.countElements("*")).isLessThan(5_000);
    System.out.println("Render time in ms: " + browser.getAttribute("main", "data-render-millis"));
    browser.saveScreenshot(Path.of("target/status-page-90-brokers.png"));
  }

  @Test
  void saysThatWritesSurviveOnlyWhileTheBackfillingReplicasVote() {
    openPage();
    browser.waitForText("#explanation", "Writes would survive");
    reducedQuorumCount = 500;
    browser.waitForText("#explanation", "could stop up to 500 partitions");
  }

  @Test
  void showsMarkupAsText() {
    openPage();
    for (String panel : List.of("#permits", "#risks", "#moves")) {
      browser.waitForText(panel, MARKUP);
    }
    assertThat(browser.countElements("main img")).isZero();
  }

  @Test
  void asksForATokenAndRemovesItFromTheUrl() {
    browser.openUrl(uri + "#token=wrong");
    browser.waitForText("#login-error", "rejected the token");
    assertThat(browser.getUrl()).isEqualTo(uri.toString());
    browser.submitText("#token", " " + ADMIN_TOKEN);
    browser.waitForText("#verdict", "Only region us-west");
  }

  @Test
  void withdrawsItsVerdictWhenTheControllerStopsAnswering() {
    openPage();
    server.close();
    browser.waitForText("#verdict", "Unknown: the controller does not answer");
    browser.waitForText("#freshness", "Stale");
    browser.waitForText("#permits", "Unknown");
    browser.waitForText("#regions .region:last-child .badge", "Unknown");
    browser.waitForText("#events", "the controller does not answer");
  }

  @Test
  void panelShowsTheErrorOfItsRequest() {
    openPage();
    browser.waitForText("#groups", "Unknown: /v1/groups");
  }

  @Test
  void staleStatusSaysNothingAboutPermitsAndMoves() {
    openPage();
    isStale = true;
    browser.waitForText("#verdict", "Unknown: this view is stale");
    browser.waitForText("#permits", "Unknown");
    browser.waitForText("#moves", "Unknown");
  }

  @Test
  void namesItsRegionAndLinksToTheOthers() {
    openPage();
    browser.waitForText("#pages", "Seen from region us-east");
    assertThat(browser.countElements("#pages a")).isEqualTo(2);
    assertThat(browser.getAttribute("#pages a", "href")).isEqualTo("/central");
  }

  @Test
  void raisesNoAlarmIfOnlyNewPartitionsAreOutOfSync() {
    openPage();
    startingCount = PARTITION_COUNT;
    browser.waitForText("#summary.unknown #verdict", "Starting 15,000 new partitions");
  }

  @Test
  void showsBlockersWithoutHorizontalScrollingAt390Pixels() throws IOException {
    browser.setViewportWidth(390);
    try {
      openPage();
      browser.saveScreenshot(Path.of("target/status-page-390.png"));
      browser.waitForText("#stages", "250.0 ms");
      assertThat(browser.overflowsHorizontally("html")).isFalse();
      assertThat(browser.overflowsHorizontally("#permits")).isFalse();
      assertThat(browser.overflowsHorizontally("#moves")).isFalse();
    } finally {
      browser.setViewportWidth(0);
    }
  }

  @Test
  void durationsDoNotDependOnTheBrowsersClock() {
    browser.openUrl(uri.toString());
    browser.executeScript("const now = Date.now; Date.now = () => now() - 300000");
    browser.waitForText("#login", "needs a token");
    browser.submitText("#token", ADMIN_TOKEN);
    browser.waitForText("#states", "20 min");
  }

  @Test
  void callsNoReplicaOfALeaderlessPartitionOutOfSync() {
    openPage();
    browser.waitForText(
        "#risks", "Unknown. Its replicas: broker 1, broker 31, broker 61 (backfilling)");
  }

  private Wire.ControllerResponse.Builder createResponse(String path) {
    return switch (path) {
      case "/v1/moves" -> AdminCall.encodeSuccess(createMoves());
      case "/v1/status" -> AdminCall.encodeSuccess(createStatus());
      case StatusHistory.PATH -> AdminCall.encodeSuccess(createHistory());
      case EventList.PATH -> AdminCall.encodeSuccess(createEvents());
      case LatencyInfo.PATH ->
          AdminCall.encodeSuccess(
              new LatencyInfo(
                  List.of(
                      new LatencyInfo.Stage("us-east", "link", "us-west", 9, 3.0, 250.0, 4, 1.5))));
      default -> MetadataCodec.encodeResult(new ControllerResult(ControllerError.NOT_FOUND, path));
    };
  }

  private static StatusHistory createHistory() {
    var regions = REGIONS.stream().map(name -> new RegionSample(name, 1_000L, 30.0)).toList();
    return new StatusHistory(
        Duration.ofMinutes(50).toMillis(), List.of(new StatusHistory.Sample(30_000, regions)));
  }

  private static EventList createEvents() {
    String time = Instant.now().minus(Duration.ofMinutes(20)).toString();
    return new EventList(
        Collections.nCopies(
            60, new AuditEvent(2, time, "group.delete", "<img src=x>", "", "User:ann", "", "ok")),
        false,
        false,
        List.of(new AuditEvent(1, time, "region.down", "region us-west", "", "", "", "ok")));
  }

  private void openPage() {
    browser.openUrl(AdminTokens.formatStatusPageUrl(uri, ADMIN_TOKEN));
    browser.waitForText("#verdict", "Only region us-west");
  }

  private ClusterStatus createStatus() {
    String backfilling = REGIONS.getLast();
    List<RegionStatus> regions =
        REGIONS.stream()
            .map(name ->
                new RegionStatus(
                    name,
                    BROKERS_PER_REGION,
                    BROKERS_PER_REGION,
                    PARTITION_COUNT / 3,
                    name.equals(backfilling),
                    name.equals(backfilling) ? 0 : PARTITION_COUNT))
            .toList();
    List<LinkStatus> links =
        IntStream.range(0, 3)
            .mapToObj(index ->
                new LinkStatus(
                    REGIONS.get(index), REGIONS.get((index + 1) % 3), 90, 90, 0, 20 + 10 * index))
            .toList();
    List<NodeStatus> brokers =
        IntStream.range(0, 3 * BROKERS_PER_REGION)
            .mapToObj(index ->
                createNode(
                    index + 1,
                    REGIONS.get(index / BROKERS_PER_REGION),
                    index < 2 * BROKERS_PER_REGION ? 0 : 500))
            .toList();
    List<NodeStatus> controllers =
        IntStream.range(0, 3)
            .mapToObj(index -> createNode(1001 + index, REGIONS.get(index), 0))
            .toList();
    List<PartitionRisk> risks =
        IntStream.range(0, 100)
            .mapToObj(index ->
                index == 0
                    ? new PartitionRisk("leaderless-0", -1, List.of(1, 31, 61))
                    : new PartitionRisk(MARKUP + "-" + index, 1, List.of(61)))
            .toList();
    List<PermitInfo> permits =
        brokers.stream()
            .map(broker ->
                new PermitInfo(
                    broker.id(),
                    broker.id(),
                    broker.region(),
                    1,
                    Permit.State.WAITING,
                    false,
                    true,
                    1,
                    MARKUP,
                    System.currentTimeMillis(),
                    false,
                    false,
                    BLOCKERS))
            .toList();
    return new ClusterStatus(
        "synthetic",
        1001,
        1001,
        isStale,
        true,
        1,
        150,
        PARTITION_COUNT,
        0,
        PARTITION_COUNT,
        reducedQuorumCount,
        startingCount,
        0,
        0,
        createMoves().size(),
        regions,
        links,
        brokers,
        controllers,
        risks,
        permits,
        null);
  }

  private static NodeStatus createNode(int id, String region, int gapCount) {
    Map<String, Long> counters =
        Map.of(
            "producedRecordsPerSecond",
            4_400L,
            "producedBytesPerSecond",
            4_800_000L,
            "fetchedBytesPerSecond",
            19_200_000L,
            "crossRegionSentBytesPerSecond",
            10_500_000L,
            "produceLatencyMillis.20-25",
            980L,
            "produceLatencyMillis.40-50",
            20L,
            "backfillCompletedBytes",
            10_000_000_000L,
            "backfillRemainingBytes",
            30_000_000_000L,
            "backfillBytesPerSecond",
            10_000_000L,
            "backfillRemainingSeconds",
            3_000L);
    return new NodeStatus(
        id,
        region,
        Node.State.ACTIVE,
        true,
        false,
        id == 7 ? new Impairment("degraded", "disk_full", "its disk is full") : null,
        "node-" + id + ":9093",
        "node-" + id + ":9092",
        1,
        1,
        1,
        500,
        167,
        gapCount,
        gapCount,
        counters);
  }

  private static List<MoveInfo> createMoves() {
    return IntStream.range(0, 1_000)
        .mapToObj(index ->
            new MoveInfo(
                "payments-" + index,
                index + 1,
                REGIONS.getFirst(),
                1,
                2,
                Move.Phase.COPYING,
                BLOCKERS))
        .toList();
  }
}

package io.stretchlog.local;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ErrorResponse;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends admin requests to whichever of several controllers reaches the leader. Not thread-safe. */
public final class ClusterAdmin implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A request to one controller. */
  public interface Call<T> {
    T send(AdminClient client) throws IOException;
  }

  /** A request without a result. */
  public interface Action {
    void send(AdminClient client) throws IOException;
  }

  private record Answer<T>(AdminClient client, T value) {}

  private final List<AdminClient> clients;

  private @Nullable AdminClient selected;

  public ClusterAdmin(List<AdminClient> clients) {
    this.clients = List.copyOf(clients);
  }

  /** Uses the controllers of those {@code regions} whose admin token is on this machine. */
  public static ClusterAdmin create(ClusterConfig config, List<String> regions) {
    return new ClusterAdmin(
        selectUsableRegions(config, regions).stream()
            .map(region -> AdminClient.createForOperator(config, region))
            .toList());
  }

  /** Returns the {@code regions} whose admin token is on this machine, or all if there is none. */
  public static List<String> selectUsableRegions(ClusterConfig config, List<String> regions) {
    List<String> usable =
        regions.stream()
            .filter(region -> config.findAdminTokenFile(region).map(Files::isReadable).orElse(true))
            .toList();
    return usable.isEmpty() ? regions : usable;
  }

  /** Asks all controllers at once; returns the first current status, or else a stale one. */
  public ClusterStatus getStatus() throws IOException, InterruptedException {
    return selectControllerByStatus().value();
  }

  /** Sends {@code call} once to a controller that answers, even if it has no leader. */
  public <T> T callWithoutLeader(Call<T> call) throws IOException, InterruptedException {
    return call.send(selectControllerByStatus().client());
  }

  /** Fails unless a controller answers and accepts the token. It need not have a leader. */
  public void checkConnection() throws IOException, InterruptedException {
    try {
      selectControllerWithLeader();
    } catch (AdminException e) {
      if (!isUnavailable(e)) {
        throw e;
      }
    }
  }

  /** Sends {@code call}, and repeats it for a while if no controller with a leader answers. */
  public <T> T call(Call<T> call) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      try {
        return callOnce(call);
      } catch (IOException e) {
        if (!isUnavailable(e) || System.nanoTime() - deadlineNs > 0) {
          throw e;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /**
   * Like {@link #call}, for a request that changes the cluster. A refusal may be the effect of an
   * earlier attempt that got no answer; the error then says so.
   */
  public <T> T callWrite(Call<T> call) throws IOException, InterruptedException {
    AtomicInteger attemptCount = new AtomicInteger();
    try {
      return call(client -> {
        attemptCount.incrementAndGet();
        return call.send(client);
      });
    } catch (AdminException e) {
      if (attemptCount.get() < 2) {
        throw e;
      }
      throw new AdminException(
          e.getHttpStatus(),
          new ErrorResponse(
              e.getError(),
              e.getMessage() + ". An earlier attempt got no answer, and may have taken effect"));
    }
  }

  /** Deletes the topic that has {@code name} now, and never a later one of that name. */
  public void deleteTopic(String name) throws IOException, InterruptedException {
    UUID topicId = call(client -> client.getTopic(name)).id();
    run(client -> {
      try {
        client.deleteTopic(name, topicId);
      } catch (AdminException e) {
        if (e.getHttpStatus() != 404) {
          throw e;
        }
      }
    });
  }

  /** Alters the topic that has {@code name} now, and does not repeat that on a later one. */
  public TopicInfo alterTopic(String name, TopicInfo.AlterRequest request)
      throws IOException, InterruptedException {
    UUID topicId = call(client -> client.getTopic(name)).id();
    return callWrite(client -> {
      requireTopicId(client, name, topicId);
      return client.alterTopic(name, request);
    });
  }

  private static void requireTopicId(AdminClient client, String name, UUID topicId)
      throws IOException {
    if (!client.getTopic(name).id().equals(topicId)) {
      throw new AdminException(
          404,
          new ErrorResponse(
              ControllerError.UNKNOWN_TOPIC_OR_PARTITION.name(),
              "topic '" + name + "' has been deleted and created again"));
    }
  }

  /** Like {@link #callWrite}, without a result. */
  public void run(Action action) throws IOException, InterruptedException {
    callWrite(client -> {
      action.send(client);
      return true;
    });
  }

  /**
   * Sends {@code call} without repeating it. If no leader answers, the next call selects a
   * controller anew.
   */
  public <T> T callOnce(Call<T> call) throws IOException, InterruptedException {
    AdminClient client = selected != null ? selected : selectControllerWithLeader();
    try {
      return call.send(client);
    } catch (IOException e) {
      if (isUnavailable(e)) {
        selected = null;
      }
      throw e;
    }
  }

  /** Returns whether {@code error} means only that no controller leader answered. */
  public static boolean isUnavailable(IOException error) {
    return !(error instanceof AdminException refusal)
        || refusal.getError().equals(ControllerError.UNAVAILABLE.name());
  }

  /** Waits until every partition of {@code topic} has a leader; returns false on a timeout. */
  public boolean awaitLeaders(String topic, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (call(client -> client.getTopic(topic)).partitions().stream()
        .anyMatch(partition -> partition.leaderId() < 0)) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  @Override
  public void close() {
    clients.forEach(AdminClient::close);
  }

  private Answer<ClusterStatus> selectControllerByStatus()
      throws IOException, InterruptedException {
    return selectController(AdminClient::getStatus, ClusterStatus::isStale);
  }

  private AdminClient selectControllerWithLeader() throws IOException, InterruptedException {
    return selectController(AdminClient::getLeader, _ -> false).client();
  }

  /** Sends {@code call} to all controllers, and selects the first whose answer is not stale. */
  private <T> Answer<T> selectController(Call<T> call, Predicate<T> isStale)
      throws IOException, InterruptedException {
    CompletionService<Answer<T>> answers =
        new ExecutorCompletionService<>(Thread::startVirtualThread);
    clients.forEach(client -> answers.submit(() -> new Answer<>(client, call.send(client))));
    long deadlineNs = System.nanoTime() + STATUS_TIMEOUT.toNanos();
    Answer<T> stale = null;
    IOException failure =
        new IOException("no controller answered within " + STATUS_TIMEOUT.toSeconds() + " s");
    for (int i = 0; i < clients.size(); i++) {
      Future<Answer<T>> answer = answers.poll(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (answer == null) {
        break;
      } else if (answer.state() == Future.State.FAILED) {
        // A controller's refusal says more than another one's silence.
        if (!(failure instanceof AdminException)) {
          failure =
              answer.exceptionNow() instanceof IOException cause
                  ? cause
                  : new IOException(answer.exceptionNow());
        }
      } else if (isStale.test(answer.resultNow().value())) {
        stale = answer.resultNow();
      } else {
        selected = answer.resultNow().client();
        return answer.resultNow();
      }
    }
    if (stale == null) {
      throw failure instanceof AdminException
          ? failure
          : new IOException(failure.getMessage() + ". Check that the cluster is running", failure);
    }
    return stale;
  }
}

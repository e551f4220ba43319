package io.stretchlog.kubernetes.admission;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests that the authenticated webhook has just admitted. The anonymous webhook, which fails
 * closed, decides from this table alone: its callers cause no request to the API server or the
 * controller, and every refusal is the same. Thread-safe.
 */
public final class AdmissionTable {
  static final Duration VALIDITY = Duration.ofSeconds(5);
  static final Verdict REFUSAL =
      Verdict.requireRetry("the Stretchlog operator has not admitted this request");

  private static final List<String> IDENTIFYING_POINTERS =
      List.of(
          "/operation",
          "/namespace",
          "/name",
          "/resource/resource",
          "/subResource",
          "/userInfo/username",
          "/oldObject/metadata/uid");

  /** The fields of a request that {@link #verifyRequest} reads. */
  static final List<String> REQUIRED_POINTERS =
      Stream.concat(
              IDENTIFYING_POINTERS.stream(), Stream.of("/dryRun", "/object/deleteOptions/dryRun/0"))
          .toList();

  /** Has every replica of the operator call {@link #addAdmission}. */
  public interface Publisher {
    void publishAdmission(String objectName, String fingerprint) throws IOException;
  }

  private final Publisher publisher;
  private final LongSupplier nanoClock;
  private final Duration maxWait;
  private final Map<String, Long> admissionNanosByFingerprint = new HashMap<>();

  /** A verification waits up to {@code maxWait} for the admission by another replica to arrive. */
  public AdmissionTable(Publisher publisher, LongSupplier nanoClock, Duration maxWait) {
    this.publisher = publisher;
    this.nanoClock = nanoClock;
    this.maxWait = maxWait;
  }

  public synchronized void addAdmission(String fingerprint) {
    admissionNanosByFingerprint.values().removeIf(this::isExpired);
    admissionNanosByFingerprint.put(fingerprint, nanoClock.getAsLong());
    notifyAll();
  }

  /** Records an admitted request. A dry run must not admit the real request. */
  void recordRequest(JsonNode request) throws IOException {
    if (!AdmissionReviewer.isDryRun(request)) {
      String fingerprint = computeFingerprint(request);
      publisher.publishAdmission(AdmissionReviewer.getObjectName(request), fingerprint);
      addAdmission(fingerprint);
    }
  }

  Verdict verifyRequest(JsonNode request) throws InterruptedException {
    return AdmissionReviewer.isDryRun(request) || awaitAdmission(computeFingerprint(request))
        ? Verdict.ALLOWED
        : REFUSAL;
  }

  private synchronized boolean awaitAdmission(String fingerprint) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + maxWait.toNanos();
    while (isExpired(admissionNanosByFingerprint.get(fingerprint))) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  private boolean isExpired(@Nullable Long admissionNanos) {
    return admissionNanos == null || nanoClock.getAsLong() - admissionNanos > VALIDITY.toNanos();
  }

  /** The API server gives each webhook call its own uid, so that cannot identify the request. */
  private static String computeFingerprint(JsonNode request) {
    return JsonNodeFactory.instance
        .arrayNode()
        .addAll(
            IDENTIFYING_POINTERS.stream()
                .map(pointer -> TextNode.valueOf(request.at(pointer).asText()))
                .toList())
        .toString();
  }
}

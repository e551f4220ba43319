package io.stretchlog.s3;

import io.stretchlog.metadata.config.RemoteStorageConfig;
import io.stretchlog.storage.remote.ObjectStore;
import io.stretchlog.storage.remote.StoreResult;
import io.stretchlog.storage.remote.StoreResult.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketAlreadyExistsException;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.paginators.ListObjectsV2Iterable;

/**
 * An {@link ObjectStore} in an S3 bucket. Each request has its own thread, so none waits for
 * another. The client connects only to the configured endpoint, and reads no profile.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final int MAX_DELETED_KEY_COUNT = 1_000;
  private static final String EMPTY_FILE = "/dev/null";

  // Each includes the SDK's retries. A consumer waits for a read, and then for another region.
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration OTHER_TIMEOUT = Duration.ofSeconds(30);

  /** A transfer's timeout grows by its size at this rate. */
  private static final int MIN_BYTES_PER_SECOND = 1 << 20;

  private static final int PRECONDITION_FAILED = 412;
  private static final int CONCURRENT_CONDITIONAL_WRITE = 409;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final RemoteStorageConfig config;
  private final String keyPrefix;
  private final S3Client client;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("s3-", 0).daemon().factory());

  /** Sends no request. {@code keyPrefix} ends with a slash. */
  public S3ObjectStore(RemoteStorageConfig config, String keyPrefix) {
    this.config = config;
    this.keyPrefix = keyPrefix;
    // The SDK parses the account's profile files even if it is given another profile.
    System.setProperty(ProfileFileSystemSetting.AWS_CONFIG_FILE.property(), EMPTY_FILE);
    System.setProperty(ProfileFileSystemSetting.AWS_SHARED_CREDENTIALS_FILE.property(), EMPTY_FILE);
    client =
        S3Client.builder()
            .endpointOverride(URI.create(config.endpoint()))
            .region(Region.of(config.signingRegion()))
            .credentialsProvider(new FileCredentials(config.credentialsFile()))
            .defaultsMode(DefaultsMode.STANDARD)
            .fipsEnabled(false)
            .dualstackEnabled(false)
            .forcePathStyle(Boolean.TRUE.equals(config.pathStyle()))
            // Every compatible server verifies Content-MD5; some ignore or refuse the newer forms.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .addPlugin(LegacyMd5Plugin.create())
            .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTION_COUNT)
                    .socketTimeout(OTHER_TIMEOUT)
                    .proxyConfiguration(
                        ProxyConfiguration.builder()
                            .useSystemPropertyValues(false)
                            .useEnvironmentVariableValues(false)
                            .build()))
            .build();
  }

  /** Creates the bucket of a test server, unless it exists. Passes whether it was new. */
  public void createBucket(Consumer<StoreResult<Boolean>> callback) {
    submitRequest(
        "PUT bucket",
        () -> {
          try {
            client.createBucket(request -> request.bucket(config.bucket()));
            return true;
          } catch (BucketAlreadyExistsException | BucketAlreadyOwnedByYouException _) {
            return false;
          }
        },
        _ -> Status.UNAVAILABLE,
        callback);
  }

  @Override
  public void readRange(
      String key, long position, int length, Consumer<StoreResult<byte[]>> callback) {
    submitRead(key, () -> length == 0 ? new byte[0] : getRange(key, position, length), callback);
  }

  private byte[] getRange(String key, long position, int length) {
    try {
      return client.getObject(
          buildReadRequest(key, length)
              .range("bytes=" + position + "-" + (position + length - 1))
              .build(),
          (response, body) -> readBody(response, body, position, length));
    } catch (S3Exception e) {
      if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw e;
    }
  }

  /** The SDK's own conversion reads a few KiB per system call, into an array that it regrows. */
  private static byte[] readBody(
      GetObjectResponse response, AbortableInputStream body, long position, int length) {
    String range = response.contentRange();
    // The bytes of another range would look like a corrupt object.
    if (range == null || !range.startsWith("bytes " + position + "-")) {
      body.abort();
      throw NonRetryableException.create(
          "Content-Range is " + range + "; expected the bytes from " + position);
    }
    byte[] bytes = new byte[length];
    try {
      int count = body.readNBytes(bytes, 0, length);
      return count == length ? bytes : Arrays.copyOf(bytes, count);
    } catch (IOException e) {
      throw RetryableException.create("cannot read the response: " + e.getMessage(), e);
    }
  }

  @Override
  public void readObject(String key, Consumer<StoreResult<VersionedObject>> callback) {
    submitRead(
        key,
        () -> {
          ResponseBytes<GetObjectResponse> bytes =
              client.getObjectAsBytes(buildReadRequest(key, 0).build());
          return new VersionedObject(
              bytes.asByteArrayUnsafe(),
              Objects.requireNonNull(bytes.response().eTag(), "no ETag"));
        },
        callback);
  }

  private GetObjectRequest.Builder buildReadRequest(String key, int byteCount) {
    return GetObjectRequest.builder()
        .bucket(config.bucket())
        .key(keyPrefix + key)
        .overrideConfiguration(createTimeout(READ_TIMEOUT, byteCount));
  }

  @Override
  public void writeObject(String key, List<byte[]> parts, Consumer<StoreResult<String>> callback) {
    submitRequest(
        "PUT " + key,
        () -> putObject(PutObjectRequest.builder(), key, parts),
        _ -> Status.UNAVAILABLE,
        callback);
  }

  @Override
  public void replaceObject(
      String key,
      byte[] content,
      @Nullable String expectedVersion,
      Consumer<StoreResult<String>> callback) {
    PutObjectRequest.Builder request =
        PutObjectRequest.builder()
            .ifMatch(expectedVersion)
            .ifNoneMatch(expectedVersion == null ? "*" : null);
    submitRequest(
        "conditional PUT " + key,
        () -> putObject(request, key, List.of(content)),
        error ->
            error.statusCode() == PRECONDITION_FAILED
                    || error.statusCode() == CONCURRENT_CONDITIONAL_WRITE
                    || error instanceof NoSuchKeyException
                ? Status.CONFLICT
                : Status.UNAVAILABLE,
        callback);
  }

  private String putObject(PutObjectRequest.Builder request, String key, List<byte[]> parts)
      throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("MD5");
    parts.forEach(digest::update);
    long byteCount = parts.stream().mapToLong(part -> part.length).sum();
    request
        .bucket(config.bucket())
        .key(keyPrefix + key)
        .contentMD5(Base64.getEncoder().encodeToString(digest.digest()))
        .overrideConfiguration(createTimeout(OTHER_TIMEOUT, byteCount));
    RequestBody body =
        RequestBody.fromContentProvider(
            () ->
                new SequenceInputStream(
                    Collections.enumeration(
                        parts.stream().map(ByteArrayInputStream::new).toList())),
            byteCount,
            "application/octet-stream");
    // An error can have status 200, but has no ETag.
    return Objects.requireNonNull(client.putObject(request.build(), body).eTag(), "no ETag");
  }

  @Override
  public void listObjects(
      String prefix, int maxCount, Consumer<StoreResult<List<ListedObject>>> callback) {
    submitRequest(
        "LIST " + prefix,
        () -> {
          List<ListedObject> objects = new ArrayList<>();
          for (ListObjectsV2Response page : listPages(prefix, null)) {
            page.contents()
                .forEach(object ->
                    objects.add(new ListedObject(removePrefix(object.key()), object.size())));
            if (objects.size() >= maxCount) {
              break;
            }
          }
          return objects;
        },
        _ -> Status.UNAVAILABLE,
        callback);
  }

  @Override
  public void listPrefixes(Consumer<StoreResult<List<String>>> callback) {
    submitRequest(
        "LIST",
        () -> {
          List<String> prefixes = new ArrayList<>();
          for (ListObjectsV2Response page : listPages("", "/")) {
            page.commonPrefixes().forEach(common -> prefixes.add(removePrefix(common.prefix())));
          }
          return prefixes;
        },
        _ -> Status.UNAVAILABLE,
        callback);
  }

  private Iterable<ListObjectsV2Response> listPages(String prefix, @Nullable String delimiter) {
    ListObjectsV2Iterable pages =
        client.listObjectsV2Paginator(
            ListObjectsV2Request.builder()
                .bucket(config.bucket())
                .prefix(keyPrefix + prefix)
                .delimiter(delimiter)
                .overrideConfiguration(createTimeout(OTHER_TIMEOUT, 0))
                .build());
    return () -> pages.stream().map(S3ObjectStore::checkPage).iterator();
  }

  /** The SDK takes an empty or foreign body with status 200 for the last page. */
  private static ListObjectsV2Response checkPage(ListObjectsV2Response page) {
    String token = page.nextContinuationToken();
    if (!Boolean.FALSE.equals(page.isTruncated()) && (token == null || token.isEmpty())) {
      throw new IllegalStateException(
          "the response has neither IsTruncated=false nor a NextContinuationToken");
    }
    return page;
  }

  private String removePrefix(String key) {
    return key.substring(keyPrefix.length());
  }

  @Override
  public void deleteObjects(List<String> keys, Consumer<StoreResult<Integer>> callback) {
    submitRequest(
        "DELETE of " + keys.size() + " objects",
        () -> {
          keys.stream()
              .gather(Gatherers.windowFixed(MAX_DELETED_KEY_COUNT))
              .forEach(this::deleteKeys);
          return keys.size();
        },
        _ -> Status.UNAVAILABLE,
        callback);
  }

  private void deleteKeys(List<String> keys) {
    List<ObjectIdentifier> objects =
        keys.stream().map(key -> ObjectIdentifier.builder().key(keyPrefix + key).build()).toList();
    DeleteObjectsResponse response =
        client.deleteObjects(request ->
            request
                .bucket(config.bucket())
                .delete(delete -> delete.objects(objects).quiet(true))
                .overrideConfiguration(createTimeout(OTHER_TIMEOUT, 0)));
    if (!response.errors().isEmpty()) {
      throw new IllegalStateException(response.errors().getFirst().toString());
    }
  }

  private static AwsRequestOverrideConfiguration createTimeout(Duration base, long byteCount) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallTimeout(base.plusSeconds(byteCount / MIN_BYTES_PER_SECOND))
        .build();
  }

  /** A missing bucket has the same HTTP status as a missing key, but another error code. */
  private <T> void submitRead(String key, Callable<T> request, Consumer<StoreResult<T>> callback) {
    submitRequest(
        "GET " + key,
        request,
        error -> error instanceof NoSuchKeyException ? Status.MISSING_KEY : Status.UNAVAILABLE,
        callback);
  }

  private <T> void submitRequest(
      String description,
      Callable<T> request,
      Function<S3Exception, Status> classifyError,
      Consumer<StoreResult<T>> callback) {
    executor.execute(() -> {
      StoreResult<T> result;
      try {
        result = StoreResult.createSuccess(request.call());
      } catch (S3Exception e) {
        result =
            StoreResult.createFailure(
                classifyError.apply(e), description + ": " + describeError(e));
      } catch (Exception e) {
        result = StoreResult.createFailure(Status.UNAVAILABLE, description + ": " + e.getMessage());
      }
      callback.accept(result);
    });
  }

  private String describeError(S3Exception error) {
    String code = error.awsErrorDetails().errorCode();
    String advice =
        error.statusCode() == 401 || error.statusCode() == 403
            ? "; check the keys in " + config.credentialsFile() + " and their permissions"
            : "";
    return "HTTP %d %s (%s)%s"
        .formatted(error.statusCode(), code, error.awsErrorDetails().errorMessage(), advice);
  }

  /** Ends the running requests. No request may follow. */
  @Override
  public void close() {
    executor.shutdownNow();
    client.close();
  }

  @Override
  public String toString() {
    return "s3://" + config.bucket() + "/" + keyPrefix + " at " + config.endpoint();
  }
}

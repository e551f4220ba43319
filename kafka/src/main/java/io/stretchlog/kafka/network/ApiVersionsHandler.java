package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.transport.EventLoop;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ApiVersionsResponseData.FinalizedFeatureKey;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/** Advertises the registered APIs. */
record ApiVersionsHandler(EventLoop loop, ApiRegistry registry, String clusterId)
    implements RequestHandler {
  private static final String TRANSACTION_FEATURE = "transaction.version";
  private static final short TRANSACTION_VERSION = 2;

  @Override
  public void handle(KafkaRequest request) {
    ApiVersionsRequest body = (ApiVersionsRequest) request.getBody();
    if (!body.isValid()) {
      request.respondWithError(Errors.INVALID_REQUEST);
      return;
    }
    String expectedClusterId = body.data().clusterId();
    // Another node id is accepted: see WrongNodeConnections.
    if (expectedClusterId != null && !expectedClusterId.equals(clusterId)) {
      request.respondWithError(Errors.REBOOTSTRAP_REQUIRED);
      return;
    }
    ClientSoftware software = ClientSoftware.of(request.getConnection());
    software.setIdentity(body.data().clientSoftwareName(), body.data().clientSoftwareVersion());
    software.recordCorrelationId(request.getHeader().correlationId());
    software.recordRequestVersion(request.getVersion());
    software.recordHandshake(loop.nanoTime());
    ApiVersionsResponseData response = new ApiVersionsResponseData();
    for (ApiRegistry.Api api : registry.getApis()) {
      // Older librdkafka releases disable compression unless Produce version 0 is listed.
      short minVersion = api.key() == ApiKeys.PRODUCE ? 0 : api.minVersion();
      response.apiKeys().add(describeApi(api.key(), minVersion, api.maxVersion()));
    }
    if (registry.findApi(ApiKeys.END_TXN) != null) {
      addTransactionFeature(response);
    }
    request.respond(response);
  }

  /** Makes clients use version 2 of the transaction protocol, which needs fewer round trips. */
  private static void addTransactionFeature(ApiVersionsResponseData response) {
    response.setFinalizedFeaturesEpoch(1);
    response
        .supportedFeatures()
        .add(
            new SupportedFeatureKey()
                .setName(TRANSACTION_FEATURE)
                .setMinVersion(TRANSACTION_VERSION)
                .setMaxVersion(TRANSACTION_VERSION));
    response
        .finalizedFeatures()
        .add(
            new FinalizedFeatureKey()
                .setName(TRANSACTION_FEATURE)
                .setMinVersionLevel(TRANSACTION_VERSION)
                .setMaxVersionLevel(TRANSACTION_VERSION));
  }

  /** Returns the version 0 response that tells a newer client which version to retry with. */
  static ApiVersionsResponseData createUnsupportedVersionResponse() {
    ApiKeys key = ApiKeys.API_VERSIONS;
    ApiVersionsResponseData response =
        new ApiVersionsResponseData().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
    response.apiKeys().add(describeApi(key, key.oldestVersion(), key.latestVersion(false)));
    return response;
  }

  private static ApiVersion describeApi(ApiKeys key, short minVersion, short maxVersion) {
    return new ApiVersion().setApiKey(key.id).setMinVersion(minVersion).setMaxVersion(maxVersion);
  }
}

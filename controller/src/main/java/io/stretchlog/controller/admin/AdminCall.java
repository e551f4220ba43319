package io.stretchlog.controller.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.wire.Wire;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One admin request on the leader: its path parameters, its JSON body and its response. */
public final class AdminCall {
  static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .build();

  private record EmptyBody() {}

  private final Wire.AdminRequest request;
  private final List<String> parameters;
  private final Consumer<Wire.ControllerResponse.Builder> responder;

  AdminCall(
      Wire.AdminRequest request,
      List<String> parameters,
      Consumer<Wire.ControllerResponse.Builder> responder) {
    this.request = request;
    this.parameters = parameters;
    this.responder = responder;
  }

  /** Returns a successful response whose body is {@code body} as JSON. */
  public static Wire.ControllerResponse.Builder encodeSuccess(Object body) {
    return Wire.ControllerResponse.newBuilder().setAdminBody(ByteString.copyFrom(toJson(body)));
  }

  /** The inverse of {@link #encodeSuccess}. Skips the fields that a later release has added. */
  public static <T> T decodeSuccess(Wire.ControllerResponse response, Class<T> type) {
    try {
      return JSON.readerFor(type)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(response.getAdminBody().toStringUtf8());
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("cannot parse " + type.getName(), e);
    }
  }

  static byte[] toJson(Object body) {
    try {
      return JSON.writeValueAsBytes(body);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("cannot serialize " + body.getClass().getName(), e);
    }
  }

  Actor getActor() {
    return Actor.decode(request.getActor());
  }

  String getText(int parameterIndex) {
    return parameters.get(parameterIndex);
  }

  /** Returns a parameter that the route has matched as at most nine digits. */
  int getNumber(int parameterIndex) {
    return Integer.parseInt(parameters.get(parameterIndex));
  }

  /**
   * Parses the body, which must have the non-null fields {@code requiredFields}. An empty body
   * counts as {@code {}}.
   */
  <T> T parseBody(Class<T> type, String... requiredFields) {
    try {
      var tree =
          JSON.readTree(request.getBody().isEmpty() ? "{}" : request.getBody().toStringUtf8());
      if (!tree.isObject()) {
        throw new RequestException(
            ControllerError.INVALID_REQUEST, "the request body must be a JSON object");
      }
      for (String field : requiredFields) {
        if (!tree.hasNonNull(field)) {
          throw new RequestException(
              ControllerError.INVALID_REQUEST, "the request body lacks the field '" + field + "'");
        }
      }
      return JSON.treeToValue(tree, type);
    } catch (UnrecognizedPropertyException e) {
      throw new RequestException(
          ControllerError.INVALID_REQUEST,
          "the request body has the unknown field '" + e.getPropertyName() + "'");
    } catch (JsonProcessingException e) {
      throw new RequestException(
          ControllerError.INVALID_REQUEST,
          "the request body is invalid: " + e.getOriginalMessage());
    }
  }

  void requireEmptyBody() {
    parseBody(EmptyBody.class);
  }

  /**
   * Returns whether the caller is the operator or the scheduler of {@code region}; null stands for
   * the whole cluster.
   */
  boolean hasAuthority(@Nullable String region) {
    return request.getSchedulerRegion().isEmpty() || request.getSchedulerRegion().equals(region);
  }

  /** Refuses a caller without {@link #hasAuthority}. */
  void requireAuthority(@Nullable String region) {
    if (!hasAuthority(region)) {
      throw new RequestException(
          ControllerError.FORBIDDEN,
          "the scheduler of region "
              + request.getSchedulerRegion()
              + " may act only on the nodes of its own region");
    }
  }

  void respond(Object body) {
    responder.accept(encodeSuccess(body));
  }

  void respondFrom(CoalescedRead read) {
    read.addRequest(responder);
  }

  void fail(ControllerResult result) {
    responder.accept(MetadataCodec.encodeResult(result));
  }

  /** Returns a callback that answers a success with {@code body}, and a failure with its error. */
  Consumer<ControllerResult> respondAfterCommit(Supplier<Object> body) {
    return result -> {
      if (result.isSuccess()) {
        runGuarded(() -> respond(body.get()));
      } else {
        fail(result);
      }
    };
  }

  /** Runs {@code action}, and answers a {@link RequestException} from it. */
  void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (RequestException e) {
      fail(e.toResult());
    }
  }
}

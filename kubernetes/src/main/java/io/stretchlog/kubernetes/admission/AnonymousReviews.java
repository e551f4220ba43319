package io.stretchlog.kubernetes.admission;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses reviews from unauthenticated callers, without holding more than a few short fields. */
final class AnonymousReviews {
  private static final int MAX_STRING_LENGTH = 4096;
  private static final int MAX_NESTING_DEPTH = 64;
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxDocumentLength(WebhookServer.MAX_REQUEST_BYTES)
                  .maxStringLength(MAX_STRING_LENGTH)
                  .maxNameLength(MAX_STRING_LENGTH)
                  .maxNestingDepth(MAX_NESTING_DEPTH)
                  .build())
          .build();
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final TokenFilter FILTER =
      new PointerFilter(
          Stream.concat(Stream.of("/uid"), AdmissionTable.REQUIRED_POINTERS.stream())
              .map(pointer -> JsonPointer.compile("/request" + pointer))
              .toList());

  /** Keeps the scalar values at some pointers. */
  private static final class PointerFilter extends TokenFilter {
    private final List<JsonPointer> pointers;

    PointerFilter(List<JsonPointer> pointers) {
      this.pointers = pointers;
    }

    @Override
    public @Nullable TokenFilter includeProperty(String name) {
      return selectTails(pointer -> pointer.matchProperty(name));
    }

    @Override
    public @Nullable TokenFilter includeElement(int index) {
      return selectTails(pointer -> pointer.matchElement(index));
    }

    @Override
    public boolean includeValue(JsonParser parser) {
      return pointers.stream().anyMatch(JsonPointer::matches);
    }

    private @Nullable TokenFilter selectTails(UnaryOperator<JsonPointer> matcher) {
      List<JsonPointer> tails = pointers.stream().map(matcher).filter(Objects::nonNull).toList();
      return tails.isEmpty() ? null : new PointerFilter(tails);
    }
  }

  private AnonymousReviews() {}

  /** Returns the review's request, reduced to its uid and what {@link AdmissionTable} reads. */
  static JsonNode readRequest(InputStream body) throws IOException {
    try (JsonParser parser =
        new FilteringParserDelegate(
            FACTORY.createParser(body), FILTER, TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH, true)) {
      JsonNode review = JSON.readTree(parser);
      return review == null ? JSON.missingNode() : review.path("request");
    }
  }
}

package io.stretchlog.controller.inspection;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stretchlog.admin.GroupList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LagSurveyTest {
  @Test
  void listingIsLimitedByItsSizeAsJson() throws Exception {
    var escaped =
        new GroupList.Summary("\1".repeat(256), "Empty", 0, List.of("t".repeat(249)), 0, 0, 0);
    var typical = new GroupList.Summary("billing-service", "Stable", 3, List.of("orders"), 9, 9, 0);

    assertThat(
            new ObjectMapper()
                .writeValueAsBytes(LagSurvey.limitListing(Collections.nCopies(50_000, escaped)))
                .length)
        .isBetween(7 << 20, 9 << 20);
    assertThat(LagSurvey.limitListing(Collections.nCopies(50_000, typical))).hasSize(50_000);
  }
}

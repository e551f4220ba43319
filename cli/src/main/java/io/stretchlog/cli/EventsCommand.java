package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.EventList;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.metadata.audit.AuditEvent;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stretchlog events}. */
@Command(
    name = "events",
    description = "List who changed what, and when nodes and regions changed their state.")
final class EventsCommand extends AdminCommand {
  @Option(names = "--since", paramLabel = "TIME", description = "The oldest age, such as 2h or 7d.")
  private @Nullable Duration maxAge;

  @Option(
      names = "--action",
      paramLabel = "PREFIX",
      description = "Only actions that start with it, such as topic or acl.create.")
  private String actionPrefix = "";

  @Option(
      names = "--subject",
      paramLabel = "TEXT",
      description = "Only subjects that contain it, such as a topic's or a group's name.")
  private String subjectText = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The number of newest events. Default: ${DEFAULT-VALUE}.")
  private int maxCount = 200;

  @Override
  void execute() throws IOException, InterruptedException {
    if (maxCount < 1) {
      throw new CommandException("--limit must be at least 1, but is " + maxCount);
    }
    EventList list;
    try (ClusterAdmin admin = cluster.connect()) {
      list = admin.callWithoutLeader(this::collectEvents);
    }
    output.print(list, () -> printEvents(list));
  }

  private EventList collectEvents(AdminClient client) throws IOException {
    Instant startTime = maxAge == null ? Instant.MIN : Instant.now().minus(maxAge);
    List<AuditEvent> events = new ArrayList<>();
    EventList firstPage = client.listEvents(null);
    EventList page = firstPage;
    while (true) {
      page.events().stream().filter(event -> matchesFilter(event, startTime)).forEach(events::add);
      if (!page.hasMore() || events.size() > maxCount) {
        return new EventList(
            events.stream().limit(maxCount).toList(),
            events.size() > maxCount,
            firstPage.isStale(),
            firstPage.states());
      }
      page = client.listEvents(page.events().getLast().sequence());
    }
  }

  private boolean matchesFilter(AuditEvent event, Instant startTime) {
    return event.action().startsWith(actionPrefix)
        && event.subject().contains(subjectText)
        && !Instant.parse(event.time()).isBefore(startTime);
  }

  private void printEvents(EventList list) {
    output.printTable(
        "TIME ACTION SUBJECT PRINCIPAL ADDRESS OUTCOME DETAILS",
        list.events().reversed(),
        event ->
            List.of(
                Instant.parse(event.time()).truncatedTo(ChronoUnit.SECONDS),
                event.action(),
                event.subject(),
                event.principal(),
                event.address(),
                event.outcome(),
                event.details()));
    if (list.hasMore()) {
      output.printNotice("Older events are omitted: raise --limit.");
    }
    if (list.isStale()) {
      output.printNotice("The controller has no leader, so the newest events can be missing.");
    }
  }
}

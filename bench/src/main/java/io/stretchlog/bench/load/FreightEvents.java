package io.stretchlog.bench.load;

import io.stretchlog.bench.check.Payload;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Synthetic JSON events of a freight platform. Each topic has its own order of fields, of which an
 * event has as many as its size needs. UUIDs never repeat; addresses and companies come from skewed
 * pools. Immutable.
 */
final class FreightEvents implements ValueGenerator {
  private static final int SCHEMA_COUNT = 64;
  private static final int MAX_TIME_DISTANCE_SECONDS = 400_000;

  /** An event stops this far below its size, which is half of an average field. */
  private static final int SIZE_MARGIN_BYTES = 24;

  private static final Sampler CONSONANTS =
      createChoice("b br c ch d f g gr h j k l m n p r s sh st t v w");
  private static final Sampler VOWELS = createChoice("a e i o u an er on el ing or ar");

  private final List<List<Field>> schemas = new ArrayList<>();

  private interface Sampler extends Function<SplittableRandom, Object> {}

  private interface FieldValue {
    Object sampleValue(SplittableRandom random, long epochMillis);
  }

  private record Field(String prefix, FieldValue value, String suffix) {}

  FreightEvents(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Field> fields = new ArrayList<>();
    addIdentifyingFields(fields, random);
    addStateFields(fields);
    while (schemas.size() < SCHEMA_COUNT) {
      Collections.shuffle(fields, random);
      schemas.add(List.copyOf(fields));
    }
  }

  @Override
  public byte[] createValue(int topic, long epochMillis, int size, SplittableRandom random) {
    StringBuilder event = new StringBuilder(size + 256);
    event.append("{\"eventId\":\"").append(createUuid(random));
    event.append("\",\"shipmentId\":\"").append(createUuid(random));
    event.append("\",\"occurredAt\":\"");
    event.append(Instant.ofEpochMilli(epochMillis - random.nextInt(5000)));
    event.append("\",\"schemaVersion\":3");
    List<Field> schema = schemas.get(topic % SCHEMA_COUNT);
    int index = 0;
    for (; event.length() < size - Payload.HEADER_BYTES - SIZE_MARGIN_BYTES; index++) {
      // A large event repeats the schema in one nested object per further leg.
      int leg = index / schema.size();
      if (leg > 0 && index % schema.size() == 0) {
        event.append(leg > 1 ? "}" : "").append(",\"leg").append(leg).append("\":{\"active\":true");
      }
      if (random.nextInt(10) > 0) {
        Field field = schema.get(index % schema.size());
        event.append(field.prefix()).append(field.value().sampleValue(random, epochMillis));
        event.append(field.suffix());
      }
    }
    return Payload.createTextValue(event.append(index > schema.size() ? "}}" : "}").toString());
  }

  private static void addIdentifyingFields(List<Field> fields, SplittableRandom poolRandom) {
    addStrings(
        fields,
        "orderId loadId stopId driverId invoiceId quoteId correlationId tenderId",
        FreightEvents::createUuid);
    addStrings(
        fields,
        "proNumber bolNumber purchaseOrder trailerNumber sealNumber contactPhone",
        random -> random.nextLong(1_000_000_000L, 10_000_000_000L));
    addStrings(
        fields,
        "driverName contactName signedBy",
        random -> createName(random) + " " + createName(random));
    Sampler trades = createChoice("Logistics Freight Transport Foods Industries Supply");
    Sampler legalForms = createChoice("Inc LLC Co");
    Sampler companies =
        random -> createName(random) + " " + trades.apply(random) + " " + legalForms.apply(random);
    addStrings(
        fields,
        "carrierName shipperName consigneeName brokerName",
        createPool(5_000, poolRandom, companies));
    addLiterals(
        fields, "origin destination currentLocation billTo nextStop", createAddresses(poolRandom));
  }

  private static Sampler createAddresses(SplittableRandom poolRandom) {
    Sampler states = createChoice("TX CA IL GA OH PA NJ FL TN IN NC MI WA AZ MO WI NY KY");
    Sampler streetTypes = createChoice("St Ave Blvd Rd Pkwy Dr");
    Sampler cities =
        createPool(
            3_000,
            poolRandom,
            random ->
                "\"city\":\"%s\",\"state\":\"%s\""
                    .formatted(createName(random), states.apply(random)));
    return createPool(
        30_000,
        poolRandom,
        random ->
            String.format(
                Locale.ROOT,
                "{\"street\":\"%d %s %s\",%s,\"postalCode\":\"%05d\",\"country\":\"US\","
                    + "\"lat\":%.5f,\"lon\":%.5f}",
                random.nextInt(9999),
                createName(random),
                streetTypes.apply(random),
                cities.apply(random),
                random.nextInt(99_999),
                random.nextDouble(25, 49),
                random.nextDouble(-124, -68)));
  }

  private static void addStateFields(List<Field> fields) {
    addFields(
        fields,
        "pickupWindowStart pickupWindowEnd estimatedArrival createdAt updatedAt appointmentAt"
            + " departedAt expiresAt",
        "\"",
        (random, epochMillis) ->
            Instant.ofEpochSecond(
                epochMillis / 1000
                    + random.nextInt(-MAX_TIME_DISTANCE_SECONDS, MAX_TIME_DISTANCE_SECONDS)));
    addStrings(
        fields,
        "status previousStatus stopStatus",
        createChoice(
            "TENDERED ACCEPTED DISPATCHED AT_PICKUP LOADED IN_TRANSIT DELAYED AT_DELIVERY"
                + " DELIVERED CANCELLED"));
    addStrings(
        fields,
        "equipmentType requestedEquipment",
        createChoice("DRY_VAN REEFER FLATBED CONTAINER_40HC TANKER"));
    addStrings(fields, "serviceLevel mode", createChoice("FTL LTL INTERMODAL EXPEDITED DRAYAGE"));
    addStrings(
        fields,
        "reasonCode accessorial",
        createChoice("NONE WEATHER TRAFFIC DETENTION LIFTGATE CUSTOMS_HOLD MECHANICAL"));
    addLiterals(
        fields,
        "weightKg distanceKm linehaulUsd fuelSurchargeUsd declaredValueUsd odometerKm"
            + " totalChargeUsd remainingKm",
        random -> random.nextInt(2_000_000) / 100.0);
    addLiterals(
        fields,
        "palletCount stopSequence speedKph dwellMinutes revision temperatureC",
        random -> random.nextInt(100));
    addLiterals(
        fields,
        "hazmat teamRequired appointmentRequired sealIntact",
        random -> random.nextInt(4) == 0);
  }

  private static void addStrings(List<Field> fields, String names, Sampler sampler) {
    addFields(fields, names, "\"", (random, epochMillis) -> sampler.apply(random));
  }

  private static void addLiterals(List<Field> fields, String names, Sampler sampler) {
    addFields(fields, names, "", (random, epochMillis) -> sampler.apply(random));
  }

  private static void addFields(List<Field> fields, String names, String quote, FieldValue value) {
    for (String name : names.split(" ", -1)) {
      fields.add(new Field(",\"" + name + "\":" + quote, value, quote));
    }
  }

  private static Sampler createChoice(String words) {
    String[] values = words.split(" ", -1);
    return random -> values[random.nextInt(values.length)];
  }

  /** Draws {@code size} values now; the first tenth of them makes up a third of the samples. */
  private static Sampler createPool(int size, SplittableRandom poolRandom, Sampler source) {
    List<Object> values = Stream.generate(() -> source.apply(poolRandom)).limit(size).toList();
    return random -> values.get((int) (size * Math.pow(random.nextDouble(), 2)));
  }

  private static String createName(SplittableRandom random) {
    StringBuilder name = new StringBuilder();
    for (int syllableCount = random.nextInt(2, 4); syllableCount > 0; syllableCount--) {
      name.append(CONSONANTS.apply(random)).append(VOWELS.apply(random));
    }
    name.setCharAt(0, Character.toUpperCase(name.charAt(0)));
    return name.toString();
  }

  private static UUID createUuid(SplittableRandom random) {
    return new UUID(
        (random.nextLong() & ~0xf000L) | 0x4000, (random.nextLong() >>> 2) | Long.MIN_VALUE);
  }
}

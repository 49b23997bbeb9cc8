import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Ingests shipment events that arrive at least once and out of order, and reads exact totals by status. It needs only JDK 17.
 *
 * <p>Start "tidemark demo", and run:
 *
 * <pre>
 * javac -d bin/java examples/java/*.java
 * java -cp bin/java Dashboard http://127.0.0.1:7500 http://127.0.0.1:7503
 * </pre>
 *
 * <p>Each run writes below a new prefix that starts with java-example/.
 */
final class Dashboard {
    /** A shipment's events have rising sequence numbers. */
    record Event(int shipmentId, int sequence, String status, long weightGrams) {}

    record Totals(long count, long weightGrams) {
        Totals addTotals(Totals other) {
            return new Totals(count + other.count, weightGrams + other.weightGrams);
        }
    }

    private static final List<String> STATUSES = List.of("booked", "in_transit", "at_depot", "delivered");
    private static final Set<String> TRANSIENT_CODES = Set.of("condition_failed", "unavailable", "overloaded", "outcome_unknown", "not_closed");
    private static final int SHIPMENT_COUNT = 200;
    private static final int CONSUMER_COUNT = 32;
    private static final int MAX_ATTEMPT_COUNT = 100;

    private final String prefix = "java-example/" + System.currentTimeMillis() + "/";
    private final Tidemark database;

    private Dashboard(Tidemark database) {
        this.database = database;
    }

    public static void main(String[] arguments) throws Exception {
        Dashboard dashboard = new Dashboard(new Tidemark(arguments.length > 0 ? List.of(arguments) : List.of("http://127.0.0.1:7500")));
        Map<String, Totals> expectedTotals = new TreeMap<>();
        List<Event> events = generateEvents(expectedTotals);
        long lastTimestamp = dashboard.ingestEvents(events);
        // A live dashboard passes staleness=3s instead.
        Map<String, Totals> totals = repeatCall(() -> dashboard.readTotals("min_timestamp", Long.toString(lastTimestamp)));
        System.out.println(events.size() + " events; shipments by status: " + totals);
        if (!totals.equals(expectedTotals)) {
            throw new IllegalStateException("expected " + expectedTotals);
        }
    }

    /** Returns shuffled events, a tenth of them twice, and adds each shipment to the totals of its last status. */
    private static List<Event> generateEvents(Map<String, Totals> totals) {
        Random random = new Random(1);
        List<Event> events = new ArrayList<>();
        for (int shipmentId = 0; shipmentId < SHIPMENT_COUNT; shipmentId++) {
            int lastSequence = random.nextInt(STATUSES.size());
            long weightGrams = 1 + random.nextInt(30_000);
            for (int sequence = 0; sequence <= lastSequence; sequence++) {
                Event event = new Event(shipmentId, sequence, STATUSES.get(sequence), weightGrams);
                events.addAll(Collections.nCopies(random.nextInt(10) == 0 ? 2 : 1, event));
            }
            totals.merge(STATUSES.get(lastSequence), new Totals(1, weightGrams), Totals::addTotals);
        }
        Collections.shuffle(events, random);
        return events;
    }

    /** Returns a timestamp at which all events have taken effect. */
    private long ingestEvents(List<Event> events) throws Exception {
        ExecutorService consumers = Executors.newFixedThreadPool(CONSUMER_COUNT);
        try {
            List<Callable<Long>> tasks = new ArrayList<>();
            events.forEach(event -> tasks.add(() -> repeatCall(() -> applyEvent(event))));
            long lastTimestamp = 0;
            for (Future<Long> result : consumers.invokeAll(tasks)) {
                lastTimestamp = Math.max(lastTimestamp, result.get());
            }
            return lastTimestamp;
        } finally {
            consumers.shutdownNow();
        }
    }

    /**
     * Stores the event's status unless the shipment has a later one, and moves the shipment's index entry in the same commit.
     * The check makes a repeat harmless, also after outcome_unknown: only one commit can replace the version that was read.
     *
     * @return the timestamp of a version that includes the event
     */
    private long applyEvent(Event event) throws IOException, InterruptedException {
        String shipmentKey = "%sshipment/%010d".formatted(prefix, event.shipmentId());
        List<?> items = (List<?>) database.sendGet("/v1/get", Map.of("key", shipmentKey)).get("items");
        List<Object> writes = new ArrayList<>();
        String version = "0";
        if (!items.isEmpty() && items.get(0) instanceof Map<?, ?> item) {
            version = (String) item.get("timestamp");
            Map<?, ?> stored = Json.decodeObject((String) item.get("value"));
            if (((Number) stored.get("sequence")).intValue() >= event.sequence()) {
                return Long.parseLong(version);
            }
            if (!event.status().equals(stored.get("status"))) {
                writes.add(Map.of("key", formatIndexKey((String) stored.get("status"), event), "is_deleted", true));
            }
        }
        writes.add(Map.of("key", formatIndexKey(event.status(), event), "value", Long.toString(event.weightGrams())));
        writes.add(Map.of("key", shipmentKey, "value", Json.encodeValue(Map.of("sequence", event.sequence(), "status", event.status()))));
        Map<String, ?> commit = Map.of("checks", List.of(Map.of("key", shipmentKey, "if_timestamp", version)), "writes", writes);
        return Long.parseLong((String) database.sendPost("/v1/commit", commit).get("timestamp"));
    }

    private String formatIndexKey(String status, Event event) {
        return "%sstatus/%s/%010d".formatted(prefix, status, event.shipmentId());
    }

    /** Reads the totals of all statuses in one request, at the timestamp that the given read option chooses. */
    private Map<String, Totals> readTotals(String option, String value) throws IOException, InterruptedException {
        // The first four segments of an index key are java-example/RUN/status/STATUS.
        Map<String, String> query = Map.of("prefix", prefix + "status/", "group_segments", "4", "values", "true", option, value);
        Map<String, Totals> totals = new TreeMap<>();
        for (Object element : (List<?>) database.sendGet("/v1/aggregate", query).get("groups")) {
            Map<?, ?> group = (Map<?, ?>) element;
            String status = ((String) group.get("key")).substring(query.get("prefix").length());
            totals.put(status, new Totals(((Number) group.get("count")).longValue(), ((Number) group.get("sum")).longValue()));
        }
        return totals;
    }

    /** Repeats call after a conflict, a transient error or a broken connection. It must be safe to repeat. */
    private static <T> T repeatCall(Callable<T> call) throws Exception {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return call.call();
            } catch (IOException exception) {
                boolean isFinal = exception instanceof Tidemark.RequestException refusal && !TRANSIENT_CODES.contains(refusal.code);
                if (isFinal || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw exception;
                }
                Thread.sleep(Math.min(1000, 20L * attemptCount));
            }
        }
    }
}

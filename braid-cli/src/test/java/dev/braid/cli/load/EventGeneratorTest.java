package dev.braid.cli.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventGeneratorTest {
  private static final int EVENT_COUNT = 100_000;
  private static final long START_MILLIS = 1_799_238_000_000L;

  @Test
  void anEventDependsOnTheSeedAndItsIndexButNotOnEarlierCalls() {
    List<Event> events = generateEvents(createGenerator(7, Workload.CONSTANT_CELEBRITY));

    assertThat(createGenerator(7, Workload.CONSTANT_CELEBRITY).generateEvent(4_321))
        .isEqualTo(events.get(4_321));
    assertThat(createGenerator(8, Workload.CONSTANT_CELEBRITY).generateEvent(4_321))
        .isNotIn(events);
    assertThat(events.stream().mapToLong(Event::id).distinct().count()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void typesHaveTheirSharesAndOnlyPaymentsAreRefunded() {
    List<Event> events = generateEvents(createGenerator(1, Workload.CONSTANT_CELEBRITY));

    assertThat(getShare(events, event -> event.type() == EventType.CLICK))
        .isCloseTo(0.85, within(0.005));
    assertThat(getShare(events, event -> event.type() == EventType.CART))
        .isCloseTo(0.12, within(0.005));
    assertThat(events.stream().filter(event -> event.amountCents() < 0))
        .isNotEmpty()
        .allMatch(event -> event.type() == EventType.PAYMENT);
  }

  @Test
  void eachPeriodHasItsOwnCelebrityWithTheGivenShare() {
    int period = EVENT_COUNT / 2;
    EventGenerator generator = createGenerator(1, period);
    List<Event> events = generateEvents(generator);
    Predicate<Event> isFirst = event -> event.seller() == generator.getCelebrity(0);
    Predicate<Event> isSecond = event -> event.seller() == generator.getCelebrity(period);

    assertThat(getShare(events.subList(0, period), isFirst)).isCloseTo(0.25, within(0.01));
    assertThat(getShare(events.subList(period, EVENT_COUNT), isFirst)).isLessThan(0.01);
    assertThat(getShare(events.subList(period, EVENT_COUNT), isSecond))
        .isCloseTo(0.25, within(0.01));
  }

  @Test
  void sellersAreLongTailedAndOwnTheirItems() {
    List<Event> events = generateEvents(createGenerator(1, Workload.CONSTANT_CELEBRITY));
    Map<Integer, Long> counts = events.stream().collect(groupingBy(Event::seller, counting()));
    List<Long> descending = counts.values().stream().sorted(Comparator.reverseOrder()).toList();

    // Index 0 is the celebrity, so the others' indexes are their ranks.
    assertThat((double) descending.get(2) / descending.get(20)).isCloseTo(11.2, within(2.0));
    assertThat(descending.stream().filter(count -> count == 1).count()).isGreaterThan(10_000);
    assertThat(events)
        .allMatch(event -> event.seller() >= 0 && event.seller() < Workload.DEFAULT_SELLER_COUNT)
        .allMatch(event -> event.item() / Event.ITEMS_PER_SELLER == event.seller());
  }

  @Test
  void anEventIsEncodedAsThePollenfeedJsonObject() throws IOException {
    Event event = new Event(255, START_MILLIS, EventType.PAYMENT, 42, 849, 7, -1_999);
    ObjectMapper mapper = new ObjectMapper();

    JsonNode actual = mapper.readTree(EventEncoder.DEFAULT.encodeEvent(event));

    assertThat(actual)
        .isEqualTo(
            mapper.readTree(
                """
                {"event_id":"pollenfeed-00000000000000ff","ts":1799238000000,"type":"payment",
                 "seller_id":"s-42","item_id":"SKU-849","user_id":"u-7","quantity":1,
                 "amount_cents":-1999}"""));
  }

  @Test
  void eventsAverageAbout176Bytes() {
    EventEncoder encoder = EventEncoder.DEFAULT;
    List<Event> events = generateEvents(createGenerator(1, 1_000));

    assertThat(events.stream().mapToInt(event -> encoder.encodeEvent(event).length).average())
        .hasValueCloseTo(176.0, within(3.0));
  }

  @Test
  void aCelebrityShareAboveOneIsRefused() {
    assertThatThrownBy(() -> new Workload(1, 10, 25, 1, START_MILLIS, 1))
        .hasMessageContaining("from 0 to 1, but is 25");
  }

  private static EventGenerator createGenerator(long seed, long celebrityPeriodEvents) {
    return new EventGenerator(
        new Workload(
            seed, Workload.DEFAULT_SELLER_COUNT, 0.25, celebrityPeriodEvents, START_MILLIS, 1_000));
  }

  private static List<Event> generateEvents(EventGenerator generator) {
    return LongStream.range(0, EVENT_COUNT).mapToObj(generator::generateEvent).toList();
  }

  private static double getShare(List<Event> events, Predicate<Event> condition) {
    return (double) events.stream().filter(condition).count() / events.size();
  }
}

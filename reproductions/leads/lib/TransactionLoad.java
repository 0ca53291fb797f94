import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Alternately aborts and commits transactions of 10 records until standard input ends, and prints
 * each acknowledged outcome.
 */
public class TransactionLoad {
  static volatile boolean isStopping;

  public static void main(String[] arguments) throws Exception {
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      int producerIndex = index;
      threads.add(new Thread(() -> runTransactions(arguments[0], producerIndex)));
    }
    threads.forEach(Thread::start);
    System.in.read();
    isStopping = true;
    for (Thread thread : threads) thread.join(20_000);
    Runtime.getRuntime().halt(0);
  }

  static void runTransactions(String servers, int index) {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                servers,
                "transactional.id",
                "load-" + index,
                "transaction.timeout.ms",
                300_000),
            new StringSerializer(),
            new StringSerializer())) {
      producer.initTransactions();
      for (int sequence = 0; !isStopping; sequence++) {
        String id = index + "-" + sequence;
        producer.beginTransaction();
        for (int count = 0; count < 10; count++)
          producer.send(new ProducerRecord<>("events", index % 4, null, id));
        producer.flush();
        boolean isAborted = sequence % 2 == 0;
        if (isAborted) producer.abortTransaction();
        else producer.commitTransaction();
        System.out.println(id + (isAborted ? " aborted" : " committed"));
        Thread.sleep(10);
      }
    } catch (Exception failure) {
      System.err.println("producer " + index + " stopped: " + failure);
    }
  }
}

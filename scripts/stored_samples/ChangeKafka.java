import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** Arguments: {@code ADDRESS disable-retention} or {@code ADDRESS delete-records TOPIC OFFSET}. */
class ChangeKafka {
  public static void main(String[] arguments) throws Exception {
    try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", arguments[0]))) {
      if (arguments[1].equals("delete-records")) {
        var records = RecordsToDelete.beforeOffset(Long.parseLong(arguments[3]));
        admin.deleteRecords(Map.of(new TopicPartition(arguments[2], 0), records)).all().get();
      } else {
        // Otherwise the broker would delete a sample's records once they are a week old.
        var allBrokers = new ConfigResource(ConfigResource.Type.BROKER, "");
        var change =
            new AlterConfigOp(new ConfigEntry("log.retention.ms", "-1"), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(allBrokers, List.of(change))).all().get();
      }
    }
  }
}

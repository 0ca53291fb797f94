package dev.braid.core.record;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.DECIMAL;
import static dev.braid.core.plan.ColumnType.TIMESTAMP;
import static dev.braid.core.plan.ColumnType.VARCHAR;
import static dev.braid.core.record.DecodedColumns.createColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.SourceColumn;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Golden names, envelopes and prefixes of version 2 of the input rules (R1). */
class RecordShapeTest {
  private static final SourceColumn[] COLUMNS = {
    createColumn("shopId", VARCHAR), createColumn("item.größe", BIGINT)
  };
  private static final String CHANGE_EVENT =
      "{'schema':{'type':'struct','fields':[{'field':'after','type':'struct','fields':["
          + "{'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'},'field':'PRICE'},"
          + "{'type':'int32','name':'io.debezium.time.Date','field':'day'}]}]},"
          + "'payload':{'after':{'PRICE':'B88=','day':20824}}}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'SHOPID':'a','Item':{'GRÖßE':1}} | a 1
          {'\\u0053hopid':'a'} | a NULL
          {'shopId':'exact','shopid':'other'} | exact NULL
          {'shopid':'other','shopId':'exact','SHOPID':[]} | exact NULL
          {'shopId':null,'shopid':'other'} | NULL NULL
          {'shopid':'first','SHOPID':'last'} | last NULL
          {'ITEM':{'größe':1},'item':{}} | NULL NULL
          {'item':{'größe':1},'ITEM':{'größe':2}} | NULL 1
          {'shopId':'a','item':{'größe':1},'item':7} | a invalid
          {'shop_id':'a'} | unmatched: NULL NULL
          {} | unmatched: NULL NULL
          {'schema':{},'payload':{'shopid':'a'}} | a NULL
          { 'payload' : {'shopId':'a'} , 'schema' : null } | a NULL
          {'schema':{},'payload':{'shopId':'inner'},'shopId':'outer'} | outer NULL
          {'schema':'v1','payload':{'shopId':'a'}} | unmatched: NULL NULL
          {'payload':{'shopId':'a'}} | unmatched: NULL NULL
          {'schema':{},'payload':{'other':1}} | unmatched: NULL NULL
          {'schema':null,'payload':null} | rejected: the payload of the Kafka Connect envelope is not a JSON object
          """)
  void columnsFindTheirFields(String record, String expected) {
    assertThat(new DecodedColumns(COLUMNS).decodeRecord(record)).isEqualTo(expected);
    assertThat(new DecodedColumns(COLUMNS).decodeRecord("\0\0\0\1{" + record)).isEqualTo(expected);
  }

  @Test
  void onlyLettersMatchInAnotherCase() {
    DecodedColumns columns =
        new DecodedColumns(
            createColumn("a[", BIGINT), createColumn("customer_accountNumber_suffix", BIGINT));

    assertThat(columns.decodeRecord("{'a{':1,'customer_accountnumber_suffix':2}"))
        .isEqualTo("NULL 2");
    assertThat(columns.decodeRecord("{'A[':1,'customer_accountMember_suffix':2}"))
        .isEqualTo("1 NULL");
  }

  @Test
  void strictTypesKeepNamesExactAndStillReadAnEnvelope() {
    DecodedColumns columns = new DecodedColumns(true, null, COLUMNS);

    assertThat(columns.decodeRecord("{'shopid':'a'}")).isEqualTo("unmatched: NULL NULL");
    assertThat(columns.decodeRecord("\0\0\0\0\7{'schema':{},'payload':{'shopId':'a'}}"))
        .isEqualTo("a NULL");
  }

  @Test
  void binaryValueAfterARegistryPrefixIsRejectedWithThatCause() {
    assertThat(new DecodedColumns(COLUMNS).decodeRecord("\0\0\0\0\7\2a"))
        .contains("not a JSON object, after a schema registry prefix", "Avro");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          org.apache.kafka.connect.data.Decimal | 'B88=' | DECIMAL | 19.99
          org.apache.kafka.connect.data.Decimal | '+DE=' | VARCHAR | -19.99
          org.apache.kafka.connect.data.Decimal | '1234' | DECIMAL | -26588.24
          org.apache.kafka.connect.data.Decimal | 'AMg=' | BIGINT | 2
          org.apache.kafka.connect.data.Decimal | 'B88=' | BIGINT | invalid
          org.apache.kafka.connect.data.Decimal | 19.99 | DECIMAL | 19.99
          org.apache.kafka.connect.data.Decimal | '19.99' | DECIMAL | invalid
          org.apache.kafka.connect.data.Decimal | '' | DECIMAL | invalid
          org.apache.kafka.connect.data.Decimal | null | DECIMAL | NULL
          io.debezium.data.VariableScaleDecimal | {'scale':1,'value':'B88='} | DECIMAL | 199.90
          io.debezium.data.VariableScaleDecimal | {'scale':-2147483648,'value':'AQ=='} | DECIMAL | invalid
          org.apache.kafka.connect.data.Date | 20824 | TIMESTAMP | 2027-01-06T00:00:00Z
          org.apache.kafka.connect.data.Date | 20824 | VARCHAR | 2027-01-06
          org.apache.kafka.connect.data.Date | 20824 | BIGINT | 20824
          org.apache.kafka.connect.data.Date | 9223372036854775807 | TIMESTAMP | invalid
          org.apache.kafka.connect.data.Timestamp | 1799236800 | TIMESTAMP | 1970-01-21T19:47:16.800Z
          io.debezium.time.MicroTimestamp | -1 | TIMESTAMP | 1969-12-31T23:59:59.999Z
          io.debezium.time.NanoTimestamp | 5000000000 | VARCHAR | 1970-01-01T00:00:05Z
          io.debezium.time.ZonedTimestamp | '2027-01-06T13:00:00+01:00' | TIMESTAMP | 2027-01-06T12:00:00Z
          org.apache.kafka.connect.data.Time | 43200000 | VARCHAR | 12:00:00
          io.debezium.time.MicroTime | 43200000000 | TIMESTAMP | invalid
          """)
  void logicalTypeDeterminesTheValue(String name, String json, ColumnType type, String expected) {
    String record =
        "{'schema':{'fields':[{'name':'%s','parameters':{'scale':'2'},'field':'c'}]},'payload':{'c':%s}}"
            .formatted(name, json);

    assertThat(new DecodedColumns(createColumn("c", type)).decodeRecord(record))
        .isEqualTo(expected);
  }

  @Test
  void sourceThatDeclaresTheEnvelopeStillReadsIt() {
    DecodedColumns columns = new DecodedColumns(createColumn("payload.after.price", DECIMAL));

    assertThat(columns.decodeRecord(CHANGE_EVENT)).isEqualTo("19.99");
  }

  @Test
  void scalarColumnsNamedLikeTheEnvelopeReadThePayload() {
    DecodedColumns columns =
        new DecodedColumns(createColumn("schema", VARCHAR), createColumn("payload", VARCHAR));

    assertThat(columns.decodeRecord("{'schema':{},'payload':{'schema':'a','payload':'b'}}"))
        .isEqualTo("a b");
    assertThat(columns.decodeRecord("{'schema':null,'payload':'b'}")).isEqualTo("NULL b");
  }

  @Test
  void resultDoesNotDependOnEarlierRecords() {
    SourceColumn[] declared = {
      createColumn("after.price", DECIMAL), createColumn("after.day", TIMESTAMP)
    };
    DecodedColumns reused = new DecodedColumns(declared);
    List<String> insertions =
        List.of(
            " ",
            "}",
            "{",
            "1",
            "'",
            ",'x':1",
            "'x':[1],",
            "'day':2,",
            ",'payload':{}",
            ",'schema':null",
            "'x':" + "[".repeat(998) + "]".repeat(998) + ",");
    Random random = new Random(1);
    assertThat(reused.decodeRecord(CHANGE_EVENT)).isEqualTo("19.99 2027-01-06T00:00:00Z");

    for (int index = 0; index < 30_000; index++) {
      StringBuilder record = new StringBuilder(CHANGE_EVENT);
      for (int count = random.nextInt(3); count > 0; count--) {
        int position = random.nextInt(record.length() + 1);
        record.replace(
            position,
            position + random.nextInt(2),
            insertions.get(random.nextInt(insertions.size())));
      }

      assertThat(reused.decodeOnce(record.toString()))
          .as("%s", record)
          .isEqualTo(new DecodedColumns(declared).decodeOnce(record.toString()));
    }
  }
}

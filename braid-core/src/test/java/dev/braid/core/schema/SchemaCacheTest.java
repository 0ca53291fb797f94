package dev.braid.core.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.avro.WriterSchema;
import org.junit.jupiter.api.Test;

class SchemaCacheTest {
  private final WriterSchema schema = WriterSchema.parseSchema("\"long\"");

  @Test
  void leastRecentlyUsedSchemaIsEvicted() {
    SchemaCache cache = new SchemaCache(2 * schema.getMemoryBytes());
    cache.addSchema("first", 1, schema);
    cache.addSchema("second", 1, schema);
    assertThat(cache.findSchema("first", 1)).isSameAs(schema);

    cache.addSchema("first", 2, schema);

    assertThat(cache.findSchema("second", 1)).isNull();
    assertThat(cache.findSchema("first", 1)).isSameAs(schema);
    assertThat(cache.findSchema("first", 2)).isSameAs(schema);
  }

  @Test
  void schemaAboveTheLimitStaysUntilTheNextOne() {
    SchemaCache cache = new SchemaCache(1);
    cache.addSchema("job", 1, schema);
    assertThat(cache.findSchema("job", 1)).isSameAs(schema);

    cache.addSchema("job", 2, schema);

    assertThat(cache.findSchema("job", 1)).isNull();
  }
}

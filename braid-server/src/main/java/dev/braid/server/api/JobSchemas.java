package dev.braid.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.job.JobTopology;
import dev.braid.core.schema.SchemaStore;
import dev.braid.core.schema.StoredSchema;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.state.object.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The requests for the Avro schemas that a job has stored. */
record JobSchemas(ObjectStore store) {
  private static final int MAX_REJECTION_BYTES = 200;

  private record Entry(int id, @Nullable String schema, @Nullable String rejection) {
    static Entry ofSchema(int id, StoredSchema stored) {
      return stored.isRejection()
          ? new Entry(id, null, stored.text())
          : new Entry(id, stored.text(), null);
    }
  }

  private record Listing(List<Entry> schemas) {}

  CompletableFuture<Response> listSchemas(Request request, JobTopology job) {
    return TransferRoutes.<SortedMap<Integer, StoredSchema>>callStore(
            new SchemaStore(store, job.uniqueName())::listSchemas)
        .thenApply(
            schemas ->
                schemas.entrySet().stream()
                    .map(each -> Entry.ofSchema(each.getKey(), each.getValue()))
                    .toList())
        .thenApply(entries -> Response.ofJson(new Listing(entries)));
  }

  CompletableFuture<Response> putSchema(Request request, JobTopology job) {
    int id =
        (int)
            Request.parseLong(
                "the schema id",
                request.getSegment(Routes.SCHEMA_ID),
                Integer.MIN_VALUE,
                Integer.MAX_VALUE);
    StoredSchema proposal = parseProposal(Routes.PUT_SCHEMA.parseBody(request.body()));
    if (!job.plan().source().readsAvro()) {
      throw HttpException.ofConflict(
          "job '%s' reads JSON, so it has no schemas".formatted(job.name()));
    }
    return TransferRoutes.<StoredSchema>callStore(
            callback ->
                new SchemaStore(store, job.uniqueName()).proposeSchema(id, proposal, callback))
        .thenApply(
            stored -> {
              if (!stored.equals(proposal)) {
                throw HttpException.ofConflict(
                    "job '%s' has already stored another meaning of schema id %d, which a replay needs unchanged"
                        .formatted(job.name(), id));
              }
              return Response.ofJson(Entry.ofSchema(id, stored));
            });
  }

  private static StoredSchema parseProposal(JsonNode body) {
    boolean isRejection = body.hasNonNull("rejection");
    String name = isRejection ? "rejection" : "schema";
    if (!body.path(name).isTextual() || (isRejection && body.hasNonNull("schema"))) {
      throw HttpException.ofBadRequest("exactly one of schema and rejection must be a string");
    }
    StoredSchema proposal = new StoredSchema(isRejection, body.get(name).asText());
    int maxBytes = isRejection ? MAX_REJECTION_BYTES : StoredSchema.MAX_BYTES;
    if (proposal.text().getBytes(StandardCharsets.UTF_8).length > maxBytes) {
      throw HttpException.ofBadRequest("%s exceeds %d bytes".formatted(name, maxBytes));
    }
    try {
      WriterSchema unused = proposal.parseSchema();
    } catch (IllegalArgumentException invalid) {
      throw HttpException.ofBadRequest("schema is no valid Avro schema: " + invalid.getMessage());
    }
    return proposal;
  }
}

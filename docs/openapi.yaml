openapi: 3.1.0
info:
  title: Braid
  version: "1"
  description: >
    Every node answers every route. Send reads to workers, because a coordinator only forwards them. Replies may gain
    fields. http.md explains the behaviour and the limits, and security.md the tokens.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:7400
    description: A node without a cluster secret. With one, the scheme is https and a token is required.
security: [{}, { readToken: [] }, { adminToken: [] }]

paths:
  /v1/jobs/{job}/views/{view}/rows/{key}:
    parameters:
      - $ref: "#/components/parameters/job"
      - $ref: "#/components/parameters/view"
      - $ref: "#/components/parameters/key"
    get:
      operationId: getRow
      summary: Read one row
      parameters:
        - name: min_version
          in: query
          description: Wait for at least this version.
          schema: { type: integer, format: int64, minimum: 0, default: 0 }
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: The row.
          content: { application/json: { schema: { $ref: "#/components/schemas/Row" } } }
        "404": { $ref: "#/components/responses/Error", description: "The key has no events, or the job or view does not exist." }
        "409": { $ref: "#/components/responses/Error", description: The job is cancelled. }
        "410": { $ref: "#/components/responses/Error", description: The window has expired or the key was erased. }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/views/{view}/batch-get:
    parameters:
      - $ref: "#/components/parameters/job"
      - $ref: "#/components/parameters/view"
    post:
      operationId: getRows
      summary: Read many rows
      description: Keys whose rows do not fit the worker's memory for requests are unavailable, and can be requested again.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keys]
              properties:
                keys: { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/Key" } }
                merge: { type: boolean, default: false, description: "Merges each key's last tumbling windows. The keys then lack the window." }
                last: { type: integer, minimum: 1, maximum: 10000, default: 10, description: "With `merge`, the number of windows." }
                until: { type: [string, integer], description: "With `merge`, a time in the newest window. By default now." }
                timeout_ms: { $ref: "#/components/schemas/Timeout" }
      responses:
        "200":
          description: One result for each key, in request order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  window_start: { type: integer, format: int64, description: The start of the merged windows. }
                  window_end: { type: integer, format: int64 }
                  results:
                    type: array
                    items:
                      type: object
                      required: [key, status]
                      properties:
                        key: { $ref: "#/components/schemas/Key" }
                        status: { $ref: "#/components/schemas/ReadStatus" }
                        row: { $ref: "#/components/schemas/Row" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/views/{view}/windows/{key}:
    parameters:
      - $ref: "#/components/parameters/job"
      - $ref: "#/components/parameters/view"
      - { $ref: "#/components/parameters/key", description: One segment for each grouping column besides the window. }
    get:
      operationId: getWindows
      summary: Read a key's last windows
      parameters:
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/merge"
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: Consecutive windows, newest first, or their merge.
          content: { application/json: { schema: { $ref: "#/components/schemas/Windows" } } }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/views/{view}/windows:
    parameters:
      - $ref: "#/components/parameters/job"
      - $ref: "#/components/parameters/view"
    get:
      operationId: getKeylessWindows
      summary: Read the last windows of a view that is grouped only by its window
      parameters:
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/merge"
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: Consecutive windows, newest first, or their merge.
          content: { application/json: { schema: { $ref: "#/components/schemas/Windows" } } }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/views/{view}/export:
    parameters:
      - $ref: "#/components/parameters/job"
      - $ref: "#/components/parameters/view"
    get:
      operationId: exportRows
      summary: Read one page of all rows
      parameters:
        - { name: cursor, in: query, description: The previous page's `next_cursor`., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 } }
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: A page, which may be short or empty. The export has ended when `next_cursor` is null.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: { type: array, items: { $ref: "#/components/schemas/Row" } }
                  next_cursor: { type: [string, "null"] }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/views/{view}/top:
    parameters:
      - $ref: "#/components/parameters/job"
      - $ref: "#/components/parameters/view"
    get:
      operationId: getTop
      summary: Read a ranking
      parameters:
        - { name: limit, in: query, description: At most the ranking's LIMIT., schema: { type: integer, minimum: 1, maximum: 1000 } }
        - { name: window_start, in: query, description: Epoch milliseconds or ISO 8601. The default is the oldest window that contains the present., schema: { type: string } }
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: The rows, best first.
          content:
            application/json:
              schema:
                type: object
                required: [rows, ranked_through]
                properties:
                  window_start: { type: integer }
                  window_end: { type: integer }
                  rows: { type: array, items: { $ref: "#/components/schemas/Row" } }
                  ranked_through: { type: [string, "null"] }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/views/{view}/prefix/{key}:
    parameters:
      - $ref: "#/components/parameters/job"
      - $ref: "#/components/parameters/view"
      - $ref: "#/components/parameters/key"
    get:
      operationId: getPrefix
      summary: List or rank the rows of a distributed view that share a prefix
      parameters:
        - { name: order_by, in: query, description: A numeric output column., schema: { type: string } }
        - { name: ascending, in: query, schema: { type: boolean, default: false } }
        - { name: limit, in: query, description: At most 1000 with `order_by`., schema: { type: integer, minimum: 1, maximum: 10000 } }
        - { name: cursor, in: query, description: The previous page's `next_cursor`., schema: { type: string } }
        - { name: window_start, in: query, description: Epoch milliseconds or ISO 8601. The default is the oldest window that contains the present., schema: { type: string } }
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: The ranked rows, or without `order_by` a page with `next_cursor`.
          content:
            application/json:
              schema:
                type: object
                required: [rows]
                properties:
                  window_start: { type: integer }
                  window_end: { type: integer }
                  rows: { type: array, items: { $ref: "#/components/schemas/Row" } }
                  next_cursor: { type: [string, "null"] }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/views/{view}/paths/{key}:
    parameters:
      - $ref: "#/components/parameters/job"
      - $ref: "#/components/parameters/view"
      - $ref: "#/components/parameters/key"
    get:
      operationId: getPath
      summary: Find the tasks of a key
      parameters: [{ $ref: "#/components/parameters/timeout_ms" }]
      responses:
        "200":
          description: Task ids.
          content:
            application/json:
              schema:
                type: object
                required: [owner, partials, sink]
                properties:
                  owner: { type: string }
                  partials: { type: array, items: { type: string }, description: The tasks that hold a part of the key. }
                  sink: { type: [string, "null"], description: The task of the view's first sink. }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs:
    get:
      operationId: listJobs
      summary: List the jobs
      responses:
        "200":
          description: Cancelled jobs are included.
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties:
                  jobs:
                    type: array
                    items:
                      type: object
                      required: [name, state, views]
                      properties:
                        name: { type: string }
                        state: { $ref: "#/components/schemas/JobState" }
                        views: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: submitJob
      summary: Submit a job, or resume a cancelled one
      security: [{}, { adminToken: [] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, sql]
              properties:
                name: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$" }
                sql: { type: string }
                parameters: { type: object, additionalProperties: { type: string } }
                parallelism: { type: [integer, "null"], minimum: 1, maximum: 100000, description: Aggregate tasks for each view. }
                start: { type: [boolean, "null"], default: true, description: "With `false`, a new job is stored as cancelled, and a second submission starts it." }
                from: { type: [string, "null"], description: A cancelled job from whose state the new one starts. }
                from_copy: { type: [string, "null"], description: "The `description` of a job in another store. The client then uploads each task's base." }
                import:
                  type: [object, "null"]
                  description: The job starts at `offsets`, once the client has uploaded the bases of the owners of `views`.
                  required: [views, offsets]
                  properties:
                    views: { type: array, items: { type: string } }
                    offsets: { type: object, additionalProperties: { type: object, additionalProperties: { type: integer } } }
                accept_loss: { type: [boolean, "null"], description: "With `from`, starts even if the job would have `origin.losses`." }
                resume_from: { type: [string, "null"], description: "With `from` and another input topic: `PARTITION=OFFSET,...`, `earliest` or `latest`." }
      responses:
        "201":
          description: The job is stored. Poll until its state is `running`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Job" } } }
        "400": { $ref: "#/components/responses/Error", description: "A field, the SQL or a topic is invalid." }
        "409": { $ref: "#/components/responses/Error", description: The name or a result topic is in use. }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}:
    parameters: [{ $ref: "#/components/parameters/job" }]
    get:
      operationId: getJob
      summary: Get a job's status
      responses:
        "200":
          description: The status. That of a large job uses the statistics that its workers send every 3 s.
          content: { application/json: { schema: { $ref: "#/components/schemas/Job" } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: updateJob
      summary: Change the views and sinks of a running job
      security: [{}, { adminToken: [] }]
      parameters:
        - { $ref: "#/components/parameters/instance" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sql]
              properties:
                sql: { type: string, description: The whole job file. }
                parameters: { type: object, additionalProperties: { type: string } }
                allow_drop: { type: boolean, default: false, description: Drop the views and sinks that the file lacks. }
      responses:
        "200":
          description: The changes, if any, are stored. Poll until the job's state is `running`, all `drops` are `dropped` and all `appended_aggregates` are `counting`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Job" } } }
        "409": { $ref: "#/components/responses/Error", description: "The change is not supported, a result topic is in use, or the job is cancelled." }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: cancelJob
      summary: Cancel a job
      security: [{}, { adminToken: [] }]
      parameters:
        - { $ref: "#/components/parameters/instance" }
        - name: resume_count
          in: query
          description: The `resume_count` of the job's status. A job that has been resumed since gets 409.
          schema: { type: integer, minimum: 0 }
        - name: delete_state
          in: query
          description: Also delete its checkpoints, and free its name.
          schema: { type: boolean, default: false }
        - name: force
          in: query
          description: Do not wait for final checkpoints.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: Every task has stopped.
          content:
            application/json:
              schema:
                type: object
                required: [name, state, has_final_checkpoint, has_delivered_rows, final_offsets]
                properties:
                  name: { type: string }
                  state: { const: cancelled }
                  has_final_checkpoint: { type: boolean, description: Whether the job's state covers all that it has published. }
                  has_delivered_rows: { type: boolean, description: Whether the result topics are known to hold all that it has published. }
                  final_offsets: { $ref: "#/components/schemas/FinalOffsets" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/overview:
    parameters: [{ $ref: "#/components/parameters/job" }]
    get:
      operationId: getOverview
      summary: Get the dashboard's data
      responses:
        "200":
          description: A cached reply, which is cheap to poll.
          content: { application/json: { schema: { $ref: "#/components/schemas/Overview" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/tasks:
    parameters: [{ $ref: "#/components/parameters/job" }]
    get:
      operationId: listTasks
      summary: List a job's tasks
      parameters:
        - { name: limit, in: query, description: Without it all tasks are listed., schema: { type: integer, minimum: 1 } }
        - { name: cursor, in: query, description: The `next_cursor` of the previous page., schema: { type: string } }
      responses:
        "200":
          description: Sources, then each view's partial and aggregate tasks, then sinks.
          content:
            application/json:
              schema:
                type: object
                required: [tasks]
                properties:
                  tasks: { type: array, items: { $ref: "#/components/schemas/Task" } }
                  next_cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/tasks/{task}/restart:
    parameters:
      - $ref: "#/components/parameters/job"
      - { name: task, in: path, required: true, schema: { type: string }, example: aggregate-sellers-3 }
    post:
      operationId: restartTask
      summary: Discard a task's memory, and recover it
      security: [{}, { adminToken: [] }]
      parameters:
        - name: hold_ms
          in: query
          description: Keep the task down for this long first.
          schema: { type: integer, minimum: 0, maximum: 86400000, default: 0 }
      responses:
        "202":
          description: The epoch that has ended.
          content:
            application/json:
              schema:
                type: object
                required: [task, epoch]
                properties: { task: { type: string }, epoch: { type: integer } }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/backup:
    parameters:
      - $ref: "#/components/parameters/job"
    post:
      operationId: backUpJob
      summary: Refresh the backup of every task of a job
      security: [{}, { adminToken: [] }]
      parameters:
        - name: request_id
          in: query
          description: Polls the backup of an earlier reply. By default, a new one starts.
          schema: { type: integer, minimum: 0, maximum: 9007199254740991 }
      responses:
        "200":
          description: The progress. The backup is complete when no task is pending.
          content:
            application/json:
              schema:
                type: object
                required: [name, request_id, task_count, pending_task_count, failed_task_count, pending_tasks]
                properties:
                  name: { type: string }
                  request_id: { type: integer }
                  task_count: { type: integer }
                  pending_task_count: { type: integer }
                  failed_task_count: { type: integer }
                  pending_tasks: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/rescale:
    parameters:
      - $ref: "#/components/parameters/job"
    post:
      operationId: rescaleJob
      summary: Begin to multiply the aggregate tasks of each view
      security: [{}, { adminToken: [] }]
      parameters:
        - name: parallelism
          in: query
          required: true
          description: A multiple of the job's parallelism.
          schema: { type: integer, minimum: 1, maximum: 100000 }
        - { name: instance, in: query, description: Another job with the same name gets 409., schema: { type: string } }
      responses:
        "202":
          description: The start is stored. The rescale is complete when `rescale` is null.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Job" }
        "400": { $ref: "#/components/responses/Error" }
        "409": { $ref: "#/components/responses/Error" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/definition:
    parameters:
      - $ref: "#/components/parameters/job"
    get:
      operationId: getDefinition
      summary: Get the SQL of a job
      security: [{}, { adminToken: [] }]
      parameters:
        - { name: instance, in: query, description: Another job with the same name gets 404., schema: { type: string } }
      responses:
        "200":
          description: The file of the last submission, update or resumption.
          content:
            application/json:
              schema:
                type: object
                required: [name, instance, sql, parameters, description]
                properties:
                  name: { type: string }
                  instance: { type: string }
                  sql: { type: [string, "null"], description: Null if only an earlier release has stored the job. }
                  parameters: { type: object, additionalProperties: { type: string } }
                  description: { type: string, description: "The compiled job, which only Braid reads." }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/tasks/{task}/objects/{object}:
    parameters:
      - $ref: "#/components/parameters/job"
      - { name: task, in: path, required: true, schema: { type: string }, example: aggregate-sellers-0 }
      - { name: object, in: path, required: true, description: "The name of a checkpoint or a segment, or for GET also `manifest`.", schema: { type: string } }
      - { name: instance, in: query, description: Another job with the same name gets 404., schema: { type: string } }
    get:
      operationId: getBackupObject
      summary: Read an object of a task's backup
      security: [{}, { adminToken: [] }]
      responses:
        "200":
          description: The object, in the format of docs/storage.md.
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putBaseObject
      summary: Upload an object of a task's base checkpoint
      security: [{}, { adminToken: [] }]
      parameters:
        - { name: base, in: query, description: "Whether this is the checkpoint object, which completes the task's upload.", schema: { type: boolean, default: false } }
      requestBody:
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: The object is stored. The request may be repeated.
          content:
            application/json:
              schema:
                type: object
                required: [task, object]
                properties:
                  task: { type: string }
                  object: { type: string }
        "409": { $ref: "#/components/responses/Error", description: The task waits for no upload. }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/views/{view}/import:
    parameters:
      - $ref: "#/components/parameters/job"
      - $ref: "#/components/parameters/view"
    put:
      operationId: importRows
      summary: Supply all imported rows of a view
      security: [{}, { adminToken: [] }]
      parameters:
        - { name: instance, in: query, description: Another job with the same name gets 404., schema: { type: string } }
      requestBody:
        required: true
        content: { text/csv: {}, application/jsonl: {} }
      responses:
        "200":
          description: The rows are stored. The request may be repeated with the same body.
          content:
            application/json:
              schema:
                type: object
                required: [view, row_count]
                properties:
                  view: { type: string }
                  row_count: { type: integer }
        "400": { $ref: "#/components/responses/Error", description: "A row is invalid, and nothing is stored." }
        "409": { $ref: "#/components/responses/Error", description: "The job does not import the view, or the view has got other rows." }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/input-retention:
    parameters:
      - $ref: "#/components/parameters/job"
    post:
      operationId: findInputRetention
      summary: Find out how long Kafka keeps a job's input from some offsets on
      security: [{}, { adminToken: [] }]
      parameters:
        - { name: instance, in: query, description: Another job with the same name gets 404., schema: { type: string } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [offsets]
              properties:
                offsets: { type: array, items: { type: integer }, description: One offset for each source task's index. }
      responses:
        "200":
          description: What the topics' present settings imply.
          content:
            application/json:
              schema:
                type: object
                required: [retained_until, is_deleted, has_size_limit]
                properties:
                  retained_until: { type: [string, "null"], description: "Null without a time limit, or if `is_deleted`." }
                  is_deleted: { type: boolean }
                  has_size_limit: { type: boolean, description: Whether `retention.bytes` may delete the records earlier. }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/schemas:
    parameters:
      - $ref: "#/components/parameters/job"
    get:
      operationId: listSchemas
      summary: List the Avro schemas that a job has stored
      security: [{}, { adminToken: [] }]
      parameters:
        - { name: instance, in: query, description: Another job with the same name gets 404., schema: { type: string } }
      responses:
        "200":
          description: The schemas, ordered by id.
          content:
            application/json:
              schema:
                type: object
                required: [schemas]
                properties:
                  schemas: { type: array, items: { $ref: "#/components/schemas/StoredSchema" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/schemas/{id}:
    parameters:
      - $ref: "#/components/parameters/job"
      - { name: id, in: path, required: true, description: A schema id of 32 bits., schema: { type: integer } }
    put:
      operationId: putSchema
      summary: Decide a schema id that the job's registry cannot supply
      description: The decision is permanent. An id that already has another meaning gets 409.
      security: [{}, { adminToken: [] }]
      parameters:
        - { name: instance, in: query, description: Another job with the same name gets 404., schema: { type: string } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                schema: { type: string, description: An Avro schema without references. It excludes `rejection`. }
                rejection: { type: string, description: 'Rejects the records with this id. It completes "the record has schema id N, which".' }
      responses:
        "200":
          description: The id has this meaning now.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/StoredSchema" }
        default: { $ref: "#/components/responses/Error" }

  /v1/jobs/{job}/repair:
    parameters:
      - $ref: "#/components/parameters/job"
    post:
      operationId: repairJob
      summary: Restart or rebuild the failed tasks of a job
      security: [{}, { adminToken: [] }]
      parameters:
        - { $ref: "#/components/parameters/instance" }
        - name: accept_loss
          in: query
          description: Continue without records that Kafka cannot supply. Otherwise such a repair is refused with 409.
          schema: { type: boolean, default: false }
        - name: resume_from
          in: query
          description: "The first uncounted offsets of a recreated input topic: [TOPIC:]PARTITION=OFFSET,... for all partitions, earliest or latest."
          schema: { type: string }
        - name: take_over
          in: query
          description: Write to result topics that belong to the cluster on another store, which must be gone for good.
          schema: { type: boolean, default: false }
      responses:
        "202":
          description: The repair is stored. Each `epoch` is the one that has failed.
          content:
            application/json:
              schema:
                type: object
                required: [tasks, gaps]
                properties:
                  tasks:
                    type: array
                    items:
                      type: object
                      properties:
                        task: { type: string }
                        epoch: { type: integer }
                        action: { enum: [restart, skip_gap, rebuild] }
                  gaps: { type: array, items: { $ref: "#/components/schemas/Gap" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster:
    get:
      operationId: getCluster
      summary: List workers and coordinators
      responses:
        "200":
          description: What the answering coordinator sees.
          content: { application/json: { schema: { $ref: "#/components/schemas/Cluster" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster/fence:
    post:
      operationId: fenceCluster
      summary: Declare that all replaced coordinators have ended
      security: [{}, { adminToken: [] }]
      responses:
        "200":
          description: The replacements that had not been admitted yet.
          content:
            application/json:
              schema:
                type: object
                required: [admitted_coordinators]
                properties: { admitted_coordinators: { type: array, items: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/workers/{worker}/drain:
    parameters: [{ name: worker, in: path, required: true, schema: { type: string } }]
    post:
      operationId: drainWorker
      summary: Move all tasks off a worker
      security: [{}, { adminToken: [] }]
      parameters:
        - name: poll
          in: query
          description: Only report on a drain that has begun. A worker that is not draining gets 409.
          schema: { type: boolean, default: false }
      responses:
        "202":
          description: Repeat the request until `task_count` is 0.
          content:
            application/json:
              schema:
                type: object
                required: [worker, task_count]
                properties: { worker: { type: string }, task_count: { type: integer } }
        "409": { $ref: "#/components/responses/Error", description: No other worker takes tasks. }
        default: { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      operationId: getMetrics
      summary: Get this node's metrics
      responses:
        "200": { description: The Prometheus text format., content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Error" }

  /healthz:
    get:
      operationId: getHealth
      summary: Check that this node serves HTTP
      security: []
      responses:
        "200": { description: It does., content: { text/plain: {} } }

  /readyz:
    get:
      operationId: getReadiness
      summary: Check that this worker holds a lease, or this coordinator grants leases, and that it is not cut off from workers
      security: []
      responses:
        "200": { description: It does., content: { text/plain: {} } }
        "503": { $ref: "#/components/responses/Unavailable" }

  /:
    get:
      operationId: getDashboard
      summary: Get the dashboard
      security: []
      responses:
        "200": { description: The page. Its files are under /dashboard/., content: { text/html: {} } }

components:
  securitySchemes:
    readToken: { type: http, scheme: bearer }
    adminToken: { type: http, scheme: bearer }

  parameters:
    job: { name: job, in: path, required: true, schema: { type: string }, example: pollenfeed }
    instance:
      name: instance
      in: query
      description: The `instance` of the job's status. Another job with the same name gets 409.
      schema: { type: string }
    view: { name: view, in: path, required: true, schema: { type: string }, example: sellers }
    key:
      name: key
      in: path
      required: true
      description: Percent-encoded UTF-8. A view with several grouping columns takes one path segment for each.
      schema: { type: string }
      example: s-42
    last: { name: last, in: query, description: The number of windows., schema: { type: integer, minimum: 1, maximum: 10000, default: 10 } }
    until:
      name: until
      in: query
      description: The newest window is the last that starts at or before this time. ISO 8601 or epoch milliseconds, by default now.
      schema: { type: string }
    merge:
      name: merge
      in: query
      description: Merges tumbling windows into one row. The reply is 410 if one of them has expired, and 503 if one is unavailable.
      schema: { type: boolean, default: false }
    timeout_ms: { name: timeout_ms, in: query, schema: { $ref: "#/components/schemas/Timeout" } }

  responses:
    Error:
      description: A refusal or a failure. An unknown query parameter gets 400. 401 is a missing or unknown token, and 403 one of too low a level.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Unavailable:
      description: Try again, on another node if this one is cut off from the workers. A change may still take effect.
      headers: { Retry-After: { schema: { type: integer } } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }

  schemas:
    FinalOffsets:
      description: The first offsets that the job's state does not cover. Empty unless it was cancelled with final checkpoints.
      type: array
      items:
        type: object
        required: [partition, offset]
        properties:
          topic: { type: string, description: Only if the source has several topics. }
          partition: { type: integer }
          offset: { type: integer, format: int64 }
    StoredSchema:
      type: object
      required: [id, schema, rejection]
      properties:
        id: { type: integer }
        schema: { type: [string, "null"], description: Null if the records with this id are rejected. }
        rejection: { type: [string, "null"], description: Why they are rejected. }

    Error:
      type: object
      required: [error]
      properties:
        error: { type: string }
        may_take_effect: { type: boolean, description: "In a 503, whether the change was passed on or begun." }
        line: { type: integer, description: For a mistake in the SQL. }
        column: { type: integer }
        owner: { type: string, description: "The key's owner, in a 503 from `getPath`." }
        cause: { type: string }

    Timeout:
      description: How long to wait for a key that is recovering, in milliseconds.
      type: integer
      minimum: 0
      maximum: 240000
      default: 2000

    Key:
      description: One grouping column, or an array of several. A DECIMAL with a fraction is a string.
      type: [string, integer, boolean, "null", array]
      items: { type: [string, integer, boolean, "null"] }

    Row:
      description: The view's columns, and these two.
      type: object
      additionalProperties: true
      required: [version, complete_through]
      properties:
        version: { type: integer, format: int64, description: The number of events that the row covers. }
        complete_through:
          type: [string, "null"]
          format: date-time
          description: Every event acknowledged before this time is included.

    ReadStatus:
      enum: [ok, absent, unavailable, expired, erased]

    Windows:
      oneOf:
        - type: object
          required: [windows]
          properties:
            windows: { type: array, items: { $ref: "#/components/schemas/Window" } }
        - $ref: "#/components/schemas/Window"

    Window:
      type: object
      required: [window_start, window_end, status]
      properties:
        window_start: { type: integer, format: int64 }
        window_end: { type: integer, format: int64 }
        status: { $ref: "#/components/schemas/ReadStatus" }
        row: { $ref: "#/components/schemas/Row" }

    JobState:
      enum: [starting, running, degraded, recovering, failed, cancelling, cancelled, deleting]

    TaskKind:
      enum: [source, partial, aggregate, sink]

    TaskState:
      enum: [pending, unknown, restoring, catching_up, running, held, stopped, failed]

    OptionalCount:
      description: Null while a task that it depends on gives no value.
      type: [integer, "null"]
      format: int64

    Job:
      type: object
      required: [name, state, views, task_count, running_task_count, rejected_count, hot_keys, recoveries, failures]
      properties:
        name: { type: string }
        state: { $ref: "#/components/schemas/JobState" }
        views: { type: array, items: { type: string } }
        problems:
          description: One entry for each cause that keeps the job from delivering. `task` is the one affected longest.
          type: array
          items:
            type: object
            properties:
              cause:
                enum: [kafka_unreachable, kafka_refused, kafka_throttled, input_blocked, sink_blocked, store_stalled,
                  takeover_blocked, lease_lapsed, result_topic_deletes_rows, expired_rows_lost, unclean_election_enabled, source_stalled, sink_stalled,
                  results_stalled, ranking_stalled, schema_unavailable, falling_behind, input_job_behind,
                  expiry_stalled]
              task: { type: [string, "null"] }
              task_count: { type: integer }
              duration_ms: { $ref: "#/components/schemas/OptionalCount" }
              message: { type: string }
        sinks:
          description: How far each result topic is behind. `lag_ms` is null while that is unknown.
          type: array
          items:
            type: object
            properties:
              sink: { type: string }
              topic: { type: string }
              view: { type: string }
              lag_ms: { $ref: "#/components/schemas/OptionalCount" }
        instance: { type: string, description: What tells this job from earlier and later jobs with its name. }
        resume_count: { type: integer, description: How often the job has been resumed. }
        consumer_group: { type: string, description: The Kafka group that holds the checkpointed offsets. }
        final_offsets: { $ref: "#/components/schemas/FinalOffsets" }
        parallelism: { type: integer, description: "The aggregate tasks of each view, after any rescale in progress." }
        rescale:
          type: [object, "null"]
          required: [phase, previous_parallelism, parent_count, split_count, inherited_bytes]
          properties:
            phase: { type: string, enum: [preparing, splitting, rewriting, deleting] }
            previous_parallelism: { type: integer }
            parent_count: { type: integer }
            split_count: { type: integer }
            inherited_bytes: { type: integer }
        appended_aggregates:
          type: array
          description: Where the columns begin whose aggregates were appended to a view.
          items:
            type: object
            required: [view, columns, phase, start_time, start_offsets]
            properties:
              view: { type: string }
              columns: { type: array, items: { type: string } }
              phase: { type: string, enum: [preparing, switching, counting] }
              start_time: { type: [string, "null"], format: date-time }
              start_offsets: { type: array, items: { type: [integer, "null"] } }
        drops:
          type: array
          description: Every view and sink that the job has dropped, or is dropping.
          items:
            type: object
            required: [kind, name, phase]
            properties:
              kind: { type: string, enum: [view, sink] }
              name: { type: string }
              phase: { type: string, enum: [stopping, deleting, dropped] }
        task_count: { type: integer }
        running_task_count: { type: integer }
        statistics_age_ms: { type: integer, description: The age of the oldest statistics in the reply. }
        lag_offsets: { $ref: "#/components/schemas/OptionalCount" }
        complete_through: { type: [string, "null"], format: date-time }
        records_read: { $ref: "#/components/schemas/OptionalCount" }
        records_per_second: { $ref: "#/components/schemas/OptionalCount" }
        rejected_count: { type: [integer, "null"], format: int64, description: Records that any view has rejected. Each counts once. Null if unknown. }
        rejected_count_lower_bound: { type: integer, format: int64 }
        rejected_count_is_current: { type: boolean }
        expired_count: { $ref: "#/components/schemas/OptionalCount" }
        expiry:
          description: The views that have a retention.
          type: array
          items:
            type: object
            properties:
              view: { type: string }
              horizon: { type: [string, "null"], format: date-time, description: Windows that end by this time have expired. }
              expired_count: { $ref: "#/components/schemas/OptionalCount" }
        rejected_records: { $ref: "#/components/schemas/RejectedRecords" }
        view_starts:
          type: array
          description: Where each view's counts begin.
          items:
            type: object
            properties:
              view: { type: string }
              start_from: { type: string, description: "`earliest`, `latest` or a time." }
              start_offsets: { type: array, items: { type: integer, format: int64 } }
              skipped_offsets: { type: integer, format: int64, description: How many offsets it lacks that another view counts. }
        view_rejections:
          description: For every view, the number of records that it has rejected.
          type: array
          items:
            type: object
            required: [view, rejected_count]
            properties:
              view: { type: string }
              rejected_count: { type: integer, format: int64 }
        unmatched_count: { type: [integer, "null"], format: int64, description: Records with none of the declared fields. Null if unknown. }
        unmatched_count_lower_bound: { type: integer, format: int64 }
        warnings:
          description: Only in the reply to a submission or an update. Where a sample of the input does not fit the job.
          type: array
          items: { type: string }
        added_views:
          type: array
          description: One entry for each update that has added views.
          items:
            type: object
            properties:
              views: { type: array, items: { type: string } }
              lag_offsets: { $ref: "#/components/schemas/OptionalCount" }
              rejected_count: { type: integer, format: int64 }
              rejected_records: { $ref: "#/components/schemas/RejectedRecords" }
              unmatched_count: { type: integer, format: int64 }
        hot_keys:
          type: array
          items:
            type: object
            properties: { view: { type: string }, key: { $ref: "#/components/schemas/Key" } }
        recoveries: { type: array, items: { $ref: "#/components/schemas/Recovery" }, description: Newest first. }
        failures:
          type: array
          items:
            type: object
            properties: { task: { type: string }, cause: { type: [string, "null"] } }
        accepted_gaps: { type: array, items: { $ref: "#/components/schemas/Gap" }, description: Oldest first. }
        origin:
          type: [object, "null"]
          description: Null unless the job was submitted with `from`, `from_copy` or `import`.
          required: [kind, state, loss_count, losses]
          properties:
            kind: { type: string, enum: [job, copy, import] }
            job: { type: string, description: Absent for an import. }
            state: { type: string, enum: [copying, refused, started] }
            loss_count: { type: integer }
            losses:
              type: array
              maxItems: 10000
              items:
                type: object
                required: [partition, from_offset, to_offset, cause, loss, views, tasks]
                properties:
                  topic: { $ref: "#/components/schemas/InputTopic" }
                  partition: { type: integer }
                  from_offset: { type: integer }
                  to_offset: { type: integer, description: Where counting resumes. }
                  cause: { type: string }
                  loss: { type: string }
                  views: { type: array, items: { type: string } }
                  tasks: { type: array, items: { type: string }, description: Empty if more than eight tasks lack some of the range. }
        rule_switches:
          description: Where each source of a job from an earlier release takes the current input rules.
          type: array
          items:
            type: object
            properties:
              task: { type: string }
              partition: { type: integer }
              offset: { type: [integer, "null"], description: "The first offset under the current rules, or null while it is pending." }
              state: { type: string, enum: [pending, scheduled, reached] }

    Gap:
      description: Records of one partition that an operator has accepted to lose.
      type: object
      properties:
        topic: { $ref: "#/components/schemas/InputTopic" }
        partition: { type: integer }
        from_offset: { type: integer, format: int64 }
        to_offset: { type: integer, format: int64, description: Where counting resumes in the present topic. }
        cause: { enum: [state_lost, deleted, unreadable, truncated, diverged, topic_changed, expiry_lost, expired_rows_lost, split_events_lost] }
        loss: { type: string }
        tasks: { type: array, items: { type: string }, description: A source task stands for all its receivers. }
        accepted_at: { type: string, format: date-time }

    InputTopic:
      description: The topic of `partition`. Only a job with several input topics has it.
      type: string

    RejectedRecords:
      type: array
      items:
        type: object
        properties: { topic: { $ref: "#/components/schemas/InputTopic" }, partition: { type: integer }, offset: { type: integer, format: int64 }, reason: { type: string } }

    Recovery:
      description: Each phase's time counts from `started_at`, and is null until all the tasks have completed it.
      type: object
      properties:
        cause: { enum: [worker_lost, task_restart, planned_move] }
        worker: { type: string }
        tasks: { type: array, items: { type: string } }
        started_at: { type: string, format: date-time }
        placed_after_ms: { type: [integer, "null"] }
        fenced_after_ms: { type: [integer, "null"] }
        restored_after_ms: { type: [integer, "null"] }
        running_after_ms: { type: [integer, "null"] }
        has_exact_times:
          type: boolean
          description: False if the answering coordinator was down, paused or cut off during the recovery.
        committed_after_ms: { type: [integer, "null"] }

    Task:
      type: object
      required: [id, kind, worker, epoch, state, storage_prefix, restored_bytes]
      properties:
        id: { type: string }
        kind: { $ref: "#/components/schemas/TaskKind" }
        topic: { $ref: "#/components/schemas/InputTopic" }
        partition: { type: integer, description: Of a source. }
        start_offset: { type: integer, format: int64, description: The first offset that a source covers. }
        view: { type: string, description: Of any other task. }
        worker: { type: [string, "null"] }
        epoch: { type: integer, description: "Rises with each restart or move of this task, and only then." }
        state: { $ref: "#/components/schemas/TaskState" }
        storage_prefix: { type: string }
        restored_bytes: { type: integer, format: int64 }
        is_state_local: { type: boolean }
        moving_to: { type: [string, "null"] }
        standby: { type: [string, "null"] }
        is_standby_warm: { type: boolean }
        cause: { type: [string, "null"], description: Why an epoch of this task last ended. }
        metrics: { type: object, additionalProperties: { type: integer, format: int64 } }

    Cluster:
      type: object
      required: [workers, coordinators, storage_is_reachable]
      properties:
        workers:
          type: array
          items:
            type: object
            properties:
              id: { type: string }
              rack: { type: string }
              address: { type: string }
              url: { type: string }
              state: { enum: [live, quarantined, draining, drained, suspected, revoked] }
              loop_count: { type: integer }
              task_count: { type: integer }
              utilization_percent: { $ref: "#/components/schemas/OptionalCount" }
        coordinators:
          type: array
          items:
            type: object
            properties:
              id: { type: string }
              address: { type: string }
              url: { type: string }
              state: { enum: [live, unreachable] }
        storage_is_reachable: { type: boolean }
        load:
          description: How busy the live workers are. It is null until one has reported its load.
          type: [object, "null"]
          properties:
            busiest_worker: { type: string }
            busiest_utilization_percent: { type: integer }
            mean_utilization_percent: { type: integer }
            needs_more_workers: { type: boolean }
            message: { type: string }

    Overview:
      type: object
      required: [refresh_interval_ms, job, cluster, task_map, windowed_views, buffers, sampled_aggregate_count, history]
      properties:
        refresh_interval_ms: { type: integer, description: How long this reply is cached. }
        job:
          $ref: "#/components/schemas/Job"
        cluster: { $ref: "#/components/schemas/Cluster" }
        task_map:
          description: >
            A task is an index into the concatenated stages. Its id is its stage's prefix, followed by its index within
            that stage.
          type: object
          properties:
            stages:
              type: array
              items:
                type: object
                properties:
                  prefix: { type: string }
                  kind: { $ref: "#/components/schemas/TaskKind" }
                  task_count: { type: integer }
            workers:
              description: The tasks by worker id.
              type: object
              additionalProperties: { type: array, items: { type: integer } }
            states:
              description: The tasks that are not running.
              type: object
              additionalProperties: { $ref: "#/components/schemas/TaskState" }
        buffers:
          description: The output buffers of the job's sources on each worker, and that worker's budget for all jobs.
          type: array
          items:
            type: object
            properties:
              worker: { type: string }
              used_bytes: { type: integer, format: int64 }
              limit_bytes: { type: integer, format: int64 }
        windowed_views: { type: array, items: { type: string }, description: The views whose last key column is a window start. }
        sampled_aggregate_count: { type: integer, description: The tasks that the last staleness covers. }
        history:
          description: The last 15 minutes, oldest first. Staleness is the age of an aggregate task's `complete_through`.
          type: array
          items:
            type: object
            properties:
              time_ms: { type: integer, format: int64 }
              records_per_second: { $ref: "#/components/schemas/OptionalCount" }
              lag_offsets: { $ref: "#/components/schemas/OptionalCount" }
              median_staleness_ms: { $ref: "#/components/schemas/OptionalCount" }
              worst_staleness_ms: { $ref: "#/components/schemas/OptionalCount" }
              buffer_bytes: { type: integer, format: int64 }

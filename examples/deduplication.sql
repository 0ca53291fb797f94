-- Passes on one copy of each event. A second job, such as pollenfeed.sql, then reads 'unique-events'.
CREATE SOURCE events (event_id VARCHAR NOT NULL)
WITH (bootstrap_servers = '${kafka}', topic = 'events');

CREATE MATERIALIZED VIEW unique_events WITH (retention = '10 minutes') AS
SELECT DISTINCT ON (event_id) * FROM events;

CREATE SINK unique_results FROM unique_events
WITH (bootstrap_servers = '${kafka}', topic = 'unique-events');

CREATE SOURCE events (k VARCHAR NOT NULL) WITH (bootstrap_servers = '${kafka}', topic = 'events');
CREATE MATERIALIZED VIEW totals AS SELECT k, COUNT(*) AS total FROM events GROUP BY k;
CREATE SINK results FROM totals WITH (bootstrap_servers = '${kafka}', topic = 'results');

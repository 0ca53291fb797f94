-- A job with the stored structures that the main job lacks.
CREATE SOURCE events (type VARCHAR, seller_id VARCHAR, item_id VARCHAR, amount_cents BIGINT)
WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'events', format = 'json');

CREATE MATERIALIZED VIEW details AS
SELECT seller_id, MIN(item_id) AS first_item, MAX(amount_cents) AS highest, AVG(amount_cents) AS average,
       APPROX_COUNT_DISTINCT(item_id) AS items
FROM events GROUP BY seller_id;

-- These windows lie in the year 8307, so they do not expire.
CREATE MATERIALIZED VIEW seconds WITH (retention = '1 day') AS
SELECT type, window_start, COUNT(*) AS events
FROM TUMBLE(events, CAST(200000000000000 + COALESCE(amount_cents, 0) AS TIMESTAMP), INTERVAL '1' SECOND)
GROUP BY type, window_start;

-- An update adds the rest.
CREATE MATERIALIZED VIEW types AS SELECT type, COUNT(*) AS events FROM events GROUP BY type;

CREATE SINK detail_results FROM details
WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'seller-details');

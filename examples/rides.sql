-- Trips and fares of a ride-hailing service, by city and by driver. Try it with
--   bin/braid run examples/rides.sql --input examples/rides.jsonl
CREATE SOURCE trips (
  finished_at TIMESTAMP NOT NULL,
  city        VARCHAR NOT NULL,
  product     VARCHAR,
  driver_id   BIGINT NOT NULL,
  status      VARCHAR NOT NULL,
  is_shared   BOOLEAN,
  fare_cents  BIGINT,
  tip_cents   BIGINT
) WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'trips', format = 'json');

CREATE MATERIALIZED VIEW city_products AS
SELECT city,
       COALESCE(product, 'standard')                              AS product_name,
       COUNT(*)                                                   AS requests,
       COUNT(*) FILTER (WHERE status IN ('cancelled', 'no_show')) AS lost_requests,
       COUNT(*) FILTER (WHERE is_shared)                          AS shared_trips
FROM trips GROUP BY city, product_name;

CREATE MATERIALIZED VIEW drivers AS
SELECT driver_id,
       COALESCE(SUM(fare_cents), 0) AS fare_cents,
       COUNT(tip_cents)             AS tipped_trips,
       SUM(tip_cents)               AS tip_cents     -- NULL until the first tip
FROM trips
WHERE status = 'completed' AND finished_at >= TIMESTAMP '2027-01-01'
GROUP BY driver_id;

CREATE SINK driver_results FROM drivers
WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'driver-earnings',
      commit_interval_ms = 1000);

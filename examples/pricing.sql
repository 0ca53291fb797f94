-- Prices by item and country, from orders with nested fields.
CREATE SOURCE orders (
  ts       TIMESTAMP NOT NULL,
  item_id  VARCHAR NOT NULL,
  status   VARCHAR,
  quantity BIGINT,
  price    DECIMAL(12, 2),
  customer ROW(id VARCHAR, address ROW(country VARCHAR))
) WITH (bootstrap_servers = '${kafka}', topic = 'orders');

CREATE MATERIALIZED VIEW prices AS
SELECT item_id,
       UPPER(customer.address.country) AS country,
       MIN(price)                      AS lowest_price,
       MAX(price)                      AS highest_price,
       ROUND(AVG(price), 2)            AS average_price,
       LATEST(price, ts)               AS latest_price,
       LATEST(status, ts)              AS latest_status,
       SUM(CASE WHEN status = 'refunded' THEN -price ELSE price END * quantity) AS revenue,
       APPROX_COUNT_DISTINCT(customer.id) AS customers
FROM orders
WHERE item_id NOT LIKE 'test-%'
GROUP BY item_id, country;

CREATE SINK price_results FROM prices WITH (bootstrap_servers = '${kafka}', topic = 'prices');

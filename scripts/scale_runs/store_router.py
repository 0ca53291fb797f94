"""The configuration of the HAProxy on each machine that makes several MinIO servers one store."""

STATE_SERVER_INDEX = 0
DEFAULT_SERVER_INDEX = 1
FIRST_TASK_SERVER_INDEX = 2

TEMPLATE = r"""
global
  nbthread 1
  maxconn 2000
  tune.bufsize 131072

defaults
  mode http
  retries 0
  timeout connect 10s
  timeout client 2m
  timeout server 2m

frontend store
  bind {address}
  http-request set-var(txn.name) path,field(3,/,0)
  http-request set-var(txn.name) urlp(prefix),url_dec if {{ urlp(prefix) -m found }}
  use_backend state if {{ var(txn.name) -m end /cluster/state }}
  use_backend tasks if {{ var(txn.name) -m reg ^[^/]+/(jobs|backups)/[^/]+/[0-9a-f]+-[^/]+/ }}
  default_backend other

backend state
  server state {state_server}

backend other
  server other {default_server}

backend tasks
  balance hash var(txn.name),field(4,/)
  hash-type map-based crc32
{task_servers}
"""


def format_configuration(address: str, servers: list[str]) -> str:
    """All checkpoints and backups of a task are on one server, so it can list and copy them."""
    return TEMPLATE.format(
        address=address,
        state_server=servers[STATE_SERVER_INDEX],
        default_server=servers[DEFAULT_SERVER_INDEX],
        task_servers="\n".join(
            f"  server tasks-{index} {server}"
            for index, server in enumerate(servers[FIRST_TASK_SERVER_INDEX:])
        ),
    )

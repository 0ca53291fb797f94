#!/usr/bin/env bash
# The entry point of a container, with the arguments of bin/braid. The kernel kills a container's
# processes when its first one exits. So a worker runs as a child here, and its exit watcher
# survives long enough to report a crash. See docs/deployment.md.
braid=${BASH_SOURCE[0]%/*}/../braid
[[ $$ == 1 && ${1:-} == worker ]] || exec "$braid" "$@"

"$braid" "$@" &
worker_id=$!
trap 'kill -TERM "$worker_id"' HUP INT TERM
# A signal interrupts the wait.
while kill -0 "$worker_id" 2>/dev/null; do wait "$worker_id"; done
wait "$worker_id"
exit_code=$?

for _ in {1..30}; do
  processes=(/proc/[0-9]*)
  ((${#processes[@]} > 1)) || break
  sleep 0.1
done
exit "$exit_code"

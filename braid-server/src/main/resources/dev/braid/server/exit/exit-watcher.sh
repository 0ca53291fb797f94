# shellcheck shell=bash
# Tells the coordinators that the parent process, a worker, has exited. See ExitWatcher.java.
# Each line of standard input replaces the one before: REPORT HOST:PORT...
# A line "task=KEY.EPOCH REPORT" replaces only the crash report of that task.

# A terminal or a service manager signals this process together with the worker.
trap '' HUP INT QUIT TERM

# Sets parent_id, or fails.
read_parent_id() {
  local status
  if read -r status </proc/self/stat; then
    status=${status##*) ? }
    parent_id=${status%% *}
  else
    parent_id=$(ps -o ppid= -p $$) || return
  fi
  [[ $parent_id == *[0-9] ]]
}

# The kernel gives this process another parent only after the worker's last thread has exited.
has_worker_exited() {
  read_parent_id && ((parent_id != worker_id))
}

have_senders_ended() {
  [[ -z $(jobs -rp) ]]
}

# Repeats a command for about two seconds, and returns whether it has succeeded.
wait_until() {
  local delay
  for delay in 0.001 0.002 0.005 0.01 0.02 0.05 0.1 0.2 0.4 0.4 0.4 0.4; do
    "$1" && return
    sleep "$delay"
  done
  "$1"
}

# Sets crash_report if the JVM's error file says that a thread has crashed in a task's function.
find_crash_report() {
  local error_file line pattern='JavaThread ".* (task=([0-9]+)\.[0-9]+)"'
  for error_file in {.,/tmp}/"hs_err_pid$((worker_id)).log"; do
    line=$(grep -s -m 1 '^Current thread' "$error_file")
    if [[ $line =~ $pattern && ${task_labels[BASH_REMATCH[2]]} == "${BASH_REMATCH[1]}" ]]; then
      crash_report=${crash_reports[BASH_REMATCH[2]]}
    fi
  done
}

send_report() {
  local host=${1%:*}
  exec 3<>"/dev/tcp/${host//[][]/}/${1##*:}" || return
  printf '%s\n' "$2" >&3
  # Closing with unread input would reset the connection, so the coordinator closes first.
  while read -r -u 3 _; do :; done
}

read_parent_id || exit
worker_id=$parent_id
while read -r -a fields; do
  if [[ ${fields[0]} =~ ^task=([0-9]+) ]]; then
    task_labels[BASH_REMATCH[1]]=${fields[0]}
    crash_reports[BASH_REMATCH[1]]=${fields[1]}
  else
    report=${fields[0]}
    addresses=("${fields[@]:1}")
  fi
done

# A closed pipe alone proves nothing.
wait_until has_worker_exited || exit
((${#crash_reports[@]} == 0)) || find_crash_report
for address in "${addresses[@]}"; do
  {
    # The exit report moves the task, so the coordinator must have the crash report by then.
    [[ -z $crash_report ]] || send_report "$address" "$crash_report"
    send_report "$address" "$report"
  } &
done
# A service manager restarts the worker only after this process has ended.
if ! wait_until have_senders_ended; then
  for sender_id in $(jobs -rp); do kill -KILL "$sender_id"; done
fi

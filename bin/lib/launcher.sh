# Starts a main class of a Maven module, and builds the module first if its sources have changed.
#
# Each build is moved to a new directory under .launcher/ and never modified, so a later build or
# `mvn clean` does not affect running processes. In a distribution, lib/ holds the jars instead.

braid_home=$(CDPATH='' cd -P "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
snapshot_root=$braid_home/.launcher
# JVM options of the caller. BRAID_JAVA_OPTIONS follows them, and so overrides them.
jvm_options=()
# Whether the JVM is a worker or a coordinator.
is_node=false

source "$braid_home/bin/lib/class-cache.sh"

readonly LOCK_TIMEOUT_SECONDS=900
readonly SNAPSHOT_RETENTION_DAYS=30

exit_with_error() {
  echo "braid: $1" >&2
  exit 1
}

# Prints the snapshot directory for module $1 and the present sources. Its name depends on their
# content, because copies and clock skew make modification times unreliable.
get_snapshot_directory() {
  local checksum
  checksum=$({ find "$braid_home"/{pom.xml,bin/lib,examples} \
    "$braid_home"/{,testing/,benchmarks/}braid-*/{pom.xml,src/main} \
    -type f -exec cksum {} + 2>/dev/null || true; } | LC_ALL=C sort | cksum)
  echo "$snapshot_root/$1-${checksum// /-}"
}

# Succeeds if snapshot $1 is complete, and the local Maven repository still has its libraries.
is_snapshot_usable() {
  local entries entry
  [[ -f $1/classpath ]] || return 1
  IFS=: read -ra entries <"$1/classpath"
  for entry in "${entries[@]}"; do
    [[ -f $entry ]] || return 1
  done
}

# The lock is a symbolic link to its owner's pid, because flock(1) is not available everywhere.
acquire_build_lock() {
  local lock_path=$snapshot_root/lock deadline=$((SECONDS + LOCK_TIMEOUT_SECONDS)) owner_pid
  mkdir -p "$snapshot_root" && [[ -w $snapshot_root ]] || exit_with_error "cannot write to $snapshot_root"
  until ln -s $$ "$lock_path" 2>/dev/null; do
    owner_pid=$(readlink "$lock_path") || owner_pid=
    if [[ -n $owner_pid ]] && ! kill -0 "$owner_pid" 2>/dev/null; then
      [[ $(readlink "$lock_path") != "$owner_pid" ]] || rm -f "$lock_path"
    fi
    ((SECONDS < deadline)) ||
      exit_with_error "process $owner_pid has held $lock_path for $LOCK_TIMEOUT_SECONDS s"
    sleep 0.2
  done
  trap release_build_lock EXIT
}

release_build_lock() {
  trap - EXIT
  rm -f "$snapshot_root/lock"
}

# The launcher profile has its own output directory, so it does not disturb a concurrent `mvn verify`.
build_module() {
  command -v mvn >/dev/null || exit_with_error "the first use in a checkout needs Maven, but mvn is not on PATH"
  echo "braid: building $1" >&2
  rm -rf "$braid_home"/{,testing/,benchmarks/}braid-*/target/launcher
  (cd "$braid_home" && mvn -B -q -T 1C -Dquick -Dlauncher -Dmaven.test.skip -pl ":$1" -am \
    package dependency:build-classpath -DincludeScope=runtime \
    -Dmdep.outputFile=target/launcher/classpath) >&2 </dev/null ||
    exit_with_error "the build of $1 failed"
}

# Moves the project's jars from the build of module $1 into snapshot $2.
store_snapshot() {
  local output snapshot=$2 entries entry class_path=
  for output in "$braid_home"/{,testing/,benchmarks/}"$1"/target/launcher; do
    [[ ! -d $output ]] || break
  done
  find "$snapshot_root" -mindepth 1 -maxdepth 1 -type d -mtime "+$SNAPSHOT_RETENTION_DAYS" -exec rm -rf {} +
  mkdir -p "$snapshot"
  IFS=: read -ra entries <<<"$(<"$output/classpath")"
  for entry in "$output/$1.jar" "${entries[@]}"; do
    if [[ $entry == "$braid_home"/*/target/launcher/* ]]; then
      mv "$entry" "$snapshot"
      entry=$snapshot/${entry##*/}
    fi
    class_path+=${class_path:+:}$entry
  done
  echo "$class_path" >"$snapshot/classpath.tmp"
  mv "$snapshot/classpath.tmp" "$snapshot/classpath"
}

# Sets `snapshot` to a usable snapshot of module $1.
prepare_snapshot() {
  local built_snapshot
  snapshot=$(get_snapshot_directory "$1")
  is_snapshot_usable "$snapshot" && return
  acquire_build_lock
  until is_snapshot_usable "$snapshot"; do
    build_module "$1"
    built_snapshot=$snapshot
    # If a source file was edited during the build, the build matches neither name.
    snapshot=$(get_snapshot_directory "$1")
    if [[ $snapshot == "$built_snapshot" ]]; then
      store_snapshot "$1" "$snapshot"
      break
    fi
  done
  release_build_lock
}

# Sets `java_command`, `user_options`, `class_path` and the variables of the class cache for module $1.
prepare_module() {
  local snapshot
  java_command=${JAVA_HOME:+$JAVA_HOME/bin/}java
  command -v "$java_command" >/dev/null ||
    exit_with_error "$java_command not found: install JDK 17 or later, or correct JAVA_HOME"
  if [[ -f $braid_home/pom.xml ]]; then
    prepare_snapshot "$1"
    class_path=$(<"$snapshot/classpath")
  else
    # The JVM would expand a wildcard in the file system's order, but a class cache needs a fixed one.
    class_path=$(printf '%s\n' "$braid_home"/lib/*.jar | LC_ALL=C sort | paste -s -d : -)
  fi
  read -ra user_options <<<"${BRAID_JAVA_OPTIONS:-}"
  locate_class_cache "$java_command" "$class_path"
}

# Usage: launch_module MODULE MAIN_CLASS [ARGUMENT]...
launch_module() {
  local main_class=$2
  prepare_module "$1"
  shift 2
  if [[ $is_node == true ]] && compgen -G "${cache_file%.cache}*" >/dev/null; then
    select_cache_variant "$java_command" "${jvm_options[@]}" ${user_options[@]+"${user_options[@]}"}
  fi
  if [[ -r $cache_file && $is_node == true ]]; then
    jvm_options+=("$cache_read_flag=$cache_file")
  elif [[ -r $cache_file ]]; then
    # A command that starts a local cluster passes this on to its nodes.
    jvm_options+=("-Dbraid.classCacheOption=$cache_read_flag=$cache_file")
  fi
  # The JVM's own warnings would otherwise be part of a command's output.
  [[ $is_node == true ]] || jvm_options+=(-Xlog:all=off:stdout -Xlog:all=warning:stderr -XX:+DisplayVMOutputToStderr)
  # The JVM decodes arguments and file names by the locale, and the default locale has only ASCII.
  case ${LC_ALL:-${LC_CTYPE:-${LANG:-C}}} in
    C | POSIX) export LC_ALL=C.UTF-8 ;;
    # The JVM also gets the default locale if any category names one that is not installed.
    *)
      case $(locale charmap 2>&1 || true) in
        *LC_ALL* | *ANSI_X3.4* | *ASCII*) export LC_ALL=C.UTF-8 ;;
      esac
      ;;
  esac
  exec "$java_command" ${jvm_options[@]+"${jvm_options[@]}"} ${user_options[@]+"${user_options[@]}"} \
    -cp "$class_path" "$main_class" "$@"
}

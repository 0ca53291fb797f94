# Starts a main class of a Maven module, and builds the module first if its sources have changed.
#
# Each build is copied to a new directory under .launcher/ and never modified, so a later build or
# `mvn clean` does not affect running processes. In a distribution, lib/ holds the jars instead.

braid_home=$(CDPATH='' cd -P "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
snapshot_root=$braid_home/.launcher
# JVM options of the caller. BRAID_JAVA_OPTIONS follows them, and so overrides them.
jvm_options=()

readonly LOCK_TIMEOUT_SECONDS=900
readonly SNAPSHOT_RETENTION_DAYS=30

exit_with_error() {
  echo "braid: $1" >&2
  exit 1
}

# Succeeds if the last build of module $1 is complete and no source file or directory is newer.
is_build_current() {
  local class_path_file=$snapshot_root/$1.classpath entries entry
  [[ -f $class_path_file ]] || return 1
  IFS=: read -ra entries <"$class_path_file"
  for entry in "${entries[@]}"; do
    [[ -f $entry ]] || return 1
  done
  [[ -z $(find "$braid_home"/{pom.xml,bin/lib,examples} "$braid_home"/braid-*/{pom.xml,src/main} \
    -newer "$class_path_file" -print -quit 2>/dev/null) ]]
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

build_module() {
  local module=$1 start_marker=$snapshot_root/started snapshot entries entry class_path=
  command -v mvn >/dev/null || exit_with_error "the first use in a checkout needs Maven, but mvn is not on PATH"
  echo "braid: building $module" >&2
  touch "$start_marker"
  # The launcher profile has its own output directory, so it does not disturb a concurrent `mvn verify`.
  (cd "$braid_home" && mvn -B -q -T 1C -Dquick -Dlauncher -Dmaven.test.skip -pl "$module" -am \
    package dependency:build-classpath -DincludeScope=runtime \
    -Dmdep.outputFile=target/launcher/classpath) >&2 </dev/null ||
    exit_with_error "the build of $module failed"

  snapshot=$(mktemp -d "$snapshot_root/build-XXXXXXXX")
  chmod 755 "$snapshot"
  IFS=: read -ra entries <<<"$(<"$braid_home/$module/target/launcher/classpath")"
  for entry in "$braid_home/$module/target/launcher/$module.jar" "${entries[@]}"; do
    if [[ $entry == "$braid_home"/braid-* ]]; then
      cp "$entry" "$snapshot"
      entry=$snapshot/${entry##*/}
    fi
    class_path+=${class_path:+:}$entry
  done
  echo "$class_path" >"$snapshot/classpath"
  # A source file that was edited during the build must count as newer.
  touch -r "$start_marker" "$snapshot/classpath"
  mv "$snapshot/classpath" "$snapshot_root/$module.classpath"
  find "$snapshot_root" -maxdepth 1 -name 'build-*' -mtime "+$SNAPSHOT_RETENTION_DAYS" -exec rm -rf {} +
}

# Usage: launch_module MODULE MAIN_CLASS [ARGUMENT]...
launch_module() {
  local module=$1 main_class=$2 java_command=${JAVA_HOME:+$JAVA_HOME/bin/}java class_path user_options
  shift 2
  command -v "$java_command" >/dev/null ||
    exit_with_error "$java_command not found: install JDK 17 or later, or correct JAVA_HOME"
  if [[ -f $braid_home/pom.xml ]]; then
    if ! is_build_current "$module"; then
      acquire_build_lock
      is_build_current "$module" || build_module "$module"
      release_build_lock
    fi
    class_path=$(<"$snapshot_root/$module.classpath")
  else
    class_path="$braid_home/lib/*"
  fi
  # The JVM decodes arguments and file names by the locale, and the default locale has only ASCII.
  case ${LC_ALL:-${LC_CTYPE:-${LANG:-C}}} in
    C | POSIX) export LC_ALL=C.UTF-8 ;;
  esac
  read -ra user_options <<<"${BRAID_JAVA_OPTIONS:-}"
  exec "$java_command" ${jvm_options[@]+"${jvm_options[@]}"} ${user_options[@]+"${user_options[@]}"} \
    "-Dbraid.home=$braid_home" -cp "$class_path" "$main_class" "$@"
}

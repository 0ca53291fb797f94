# Locates the file in which the JVM keeps a node's loaded classes. bin/braid-train-cache writes it.

readonly FIRST_AOT_CACHE_VERSION=25

# Usage: locate_class_cache JAVA_COMMAND CLASS_PATH
# Sets `cache_file`, the JVM flags `cache_read_flag` and `cache_write_flag` that take its path, and
# `is_cache_relocatable`, which tells whether the cache survives a move of the jars.
#
# A JVM accepts only a cache of its own build, for jars with the same modification times. The file's
# name depends on both, so that a cache which does not match is not found and causes no warning.
# shellcheck disable=SC2034
locate_class_cache() {
  local first_jar=${2%%:*} java_path release="" major_version=0 identity checksum
  java_path=$(readlink -f "$(command -v "$1")" 2>/dev/null) || java_path=
  [[ ! -r ${java_path%/bin/java}/release ]] || release=$(<"${java_path%/bin/java}/release")
  [[ ! $release =~ JAVA_VERSION=\"([0-9]+) ]] || major_version=${BASH_REMATCH[1]}
  identity="$release $(date -r "$first_jar" +%s)"
  if ((major_version >= FIRST_AOT_CACHE_VERSION)); then
    cache_read_flag=-XX:AOTCache
    cache_write_flag=-XX:AOTCacheOutput
    is_cache_relocatable=true
  else
    cache_read_flag=-XX:SharedArchiveFile
    cache_write_flag=-XX:ArchiveClassesAtExit
    is_cache_relocatable=false
    identity+=" $first_jar"
  fi
  checksum=$(cksum <<<"$identity")
  cache_file=${first_jar%/*}/node-${checksum%% *}.cache
}

# Usage: select_cache_variant JAVA_COMMAND [JVM_OPTION]...
# A JVM without compressed pointers, as with a heap of 32 GiB or more, needs another `cache_file`.
select_cache_variant() {
  local probe=("$1" -XX:+PrintCommandLineFlags) option
  # Other options, such as agents, may have side effects.
  for option in "${@:2}"; do
    case $option in
      -Xmx* | -XX:MaxRAM* | -XX:MaxHeapSize=* | -XX:?UseCompressedOops) probe+=("$option") ;;
    esac
  done
  [[ $("${probe[@]}" -version 2>/dev/null) == *-XX:+UseCompressedOops* ]] ||
    cache_file=${cache_file%.cache}-large-heap.cache
}

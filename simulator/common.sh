# shellcheck shell=bash
# Sourced by run-seeds and check-planted-bugs.
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
readonly root
bin=$("$root/bin/stretchlog" --print-java-home)/bin/
readonly bin
work_directory=$(mktemp -d)
readonly work_directory
trap 'rm -rf "$work_directory"' EXIT

# Compiles the simulator and the tests of the modules below it, and sets class_path.
build_simulator() {
  (cd "$root" && mvn -q -B -Dquick -pl simulator -am test-compile dependency:build-classpath \
    -Dmdep.outputFile=target/test-class-path.txt)
  class_path=$root/simulator/target/test-classes:$root/raft/target/test-classes:$root/health/target/test-classes
  class_path+=:$(<"$root/simulator/target/test-class-path.txt")
}

# Compiles the sources that planted-bugs/$1.patch changes into $work_directory/$1/classes.
plant_bug() {
  local patch_file=$root/simulator/planted-bugs/$1.patch directory=$work_directory/$1
  local source sources=()
  if [[ ! -f $patch_file ]]; then
    echo "there is no planted bug '$1' in simulator/planted-bugs" >&2
    return 2
  fi
  while read -r source; do
    mkdir -p "$directory/$(dirname "$source")"
    cp "$root/$source" "$directory/$source" || return
    sources+=("$directory/$source")
  done < <(sed -n 's|^+++ b/||p' "$patch_file")
  patch --quiet --forward --directory "$directory" --strip 1 <"$patch_file" &&
    "${bin}javac" -proc:none -d "$directory/classes" -cp "$class_path" "${sources[@]}"
}

# Runs class $2 of the simulator with the remaining arguments, and with planted bug $1 unless that
# is empty.
run_class() {
  "${bin}java" -XX:+UseParallelGC -XX:ParallelGCThreads=4 -Dslf4j.internal.verbosity=ERROR \
    --sun-misc-unsafe-memory-access=allow --add-opens java.base/jdk.internal.misc=ALL-UNNAMED \
    --enable-native-access=ALL-UNNAMED \
    -cp "${1:+$work_directory/$1/classes:}$class_path" "io.stretchlog.simulator.faults.$2" "${@:3}"
}

# Functions shared by the scripts in this directory. The caller sets `root` to its parent.
# shellcheck disable=SC2034,SC2154 # The caller sets root and reads java.

# Sets JAVA_HOME and `java` to a JDK 25. Returns 1 if there is none.
find_jdk() {
  local candidate
  for candidate in "${DELTASPAN_JAVA_HOME:-}" "${JAVA_HOME:-}" "$root/lib/jdk/lib/jvm" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* ~/.sdkman/candidates/java/* ~/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    use_jdk "$candidate" && return
  done
  candidate=$(command -v java) && candidate=$(readlink -f "$candidate") &&
    use_jdk "${candidate%/bin/java}"
}

use_jdk() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") == *'JAVA_VERSION="25'* ]] || return 1
  export JAVA_HOME=$1
  java=$1/bin/java
}

# Like find_jdk, but first installs a missing JDK into lib/jdk if micromamba is available.
provide_jdk() {
  find_jdk && return
  command -v micromamba >/dev/null || return 1
  echo "deltaspan: installing JDK 25 from conda-forge into $root/lib/jdk" >&2
  micromamba create -y -q -p "$root/lib/jdk" -c conda-forge openjdk=25 </dev/null >&2 && find_jdk
}

require_jdk() {
  provide_jdk && return
  cat >&2 <<'MESSAGE'
deltaspan needs JDK 25 and found none. Install one, for example with
  apt install openjdk-25-jdk-headless      (Debian 13, Ubuntu)
  brew install openjdk@25                  (macOS)
or from https://adoptium.net, and set JAVA_HOME if it is in an unusual directory.
MESSAGE
  exit 1
}

# Prefers an installed Maven to the wrapper, which downloads one.
run_maven() {
  (cd "$root" && "$(command -v mvn || echo ./mvnw)" -B "$@")
}

# Uses content, not modification times, so that a copied checkout is not rebuilt.
compute_source_checksum() {
  (cd "$root" && find pom.xml ./*/pom.xml ./*/src/main clients/java/{pom.xml,src/main} deploy/*.json \
    clients/python/src/deltaspan/*.json -type f -print0 |
    LC_ALL=C sort -z | xargs -0 cksum | cksum)
}

is_build_current() {
  [[ -f $root/lib/deltaspan.jar && -f $root/lib/source-checksum &&
    $(<"$root/lib/source-checksum") == "$(compute_source_checksum)" ]]
}

# Replaces a file by renaming, so that running processes keep the version that they opened.
install_file() {
  cp "$1" "$2.$$.tmp" && mv -f "$2.$$.tmp" "$2"
}

# In a checkout, brings the jars in lib/ up to date with the sources.
build_if_stale() {
  if [[ ! -f $root/pom.xml || -n ${DELTASPAN_NO_BUILD:-} ]]; then
    [[ -f $root/lib/deltaspan.jar ]] && return
    echo "deltaspan: $root/lib/deltaspan.jar is missing" >&2
    exit 1
  fi
  is_build_current && return
  mkdir -p "$root/lib"
  (
    # perl takes the same lock where flock(1) is absent, as on macOS.
    flock 9 2>/dev/null || perl -e 'open(my $file, ">&=", 9); flock($file, 2)'
    is_build_current || build_jars -Dmaven.test.skip -pl benchmarks -am
  ) 9>"$root/lib/build.lock" </dev/null >&2 || exit 1
}

# Builds the jars and installs them into lib/. Arguments are passed to Maven.
build_jars() {
  local checksum log=$root/lib/build.log
  checksum=$(compute_source_checksum)
  echo "deltaspan: building (log: $log)"
  if ! run_maven -T1C -Dquick "$@" package >"$log" 2>&1; then
    tail -n 40 "$log"
    echo "deltaspan: the build failed"
    return 1
  fi
  install_file "$root/cli/target/deltaspan.jar" "$root/lib/deltaspan.jar" &&
    install_file "$root"/benchmarks/target/deltaspan-benchmarks-*.jar "$root/lib/benchmarks.jar" &&
    install_file "$root"/test-support/target/deltaspan-test-support-*.jar "$root/lib/oracles.jar" &&
    echo "$checksum" >"$root/lib/source-checksum"
}

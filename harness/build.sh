#!/bin/sh
# Builds the WAN emulator and copies Apache Kafka's jars into build/.
set -eu
cd "$(dirname "$0")"
mkdir -p build
gcc -O2 -Wall -Werror -pthread -o build/wan wan.c
gcc -O2 -Wall -Werror -shared -fPIC -o build/slow_disk.so slow_disk.c
if [ ! -d build/kafka ]; then
  mvn -q -B -f kafka-distribution/pom.xml dependency:copy-dependencies -DoutputDirectory="$PWD/build/kafka.partial"
  mv build/kafka.partial build/kafka
fi

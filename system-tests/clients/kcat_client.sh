#!/usr/bin/env bash
# The kcat driver. Its first argument is the kcat program; ClientDriver in the tests defines the rest.
set -euo pipefail
kcat=("$1" -b "$3")
topic=$4
settings=("${@:5}")
case $2 in
  produce) exec "${kcat[@]}" "${settings[@]/#/-X}" -P -t "$topic" -K : ;;
  seek) exec "${kcat[@]}" -C -t "$topic" -p 0 -o "$5" -c 1 ;;
  transact) exec "${kcat[@]}" -P -t "$topic" -X "transactional.id=$5" -X transaction.timeout.ms=600000 ;;
  consume)
    "${kcat[@]}" "${settings[@]/#/-X}" -u -G "$topic" "$topic" &
    cat >/dev/null
    kill $!
    wait $!
    ;;
esac

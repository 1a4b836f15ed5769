# shellcheck shell=bash
# Changes source files in a build overlay. Scripts source this file from the repository root.
overlay_directory=$(mktemp --directory)
trap 'rm -rf "$overlay_directory"' EXIT
overlay='{"Replace": {}}'

exit_with_error() {
  echo "${NAME:-$0}: $1" >&2
  exit 1
}

# replace_text FILE OLD NEW replaces the only occurrence of OLD in the overlay's copy of FILE.
replace_text() {
  local copy=$overlay_directory/$1 content
  [[ -e $copy ]] || cp --parents "$1" "$overlay_directory"
  content=$(<"$copy")
  if [[ $content != *"$2"* || $content == *"$2"*"$2"* ]]; then
    exit_with_error "$1 does not contain exactly one occurrence of: $2"
  fi
  printf '%s\n' "${content/"$2"/"$3"}" >"$copy"
  overlay=$(jq --arg original "$PWD/$1" --arg copy "$copy" '.Replace[$original] = $copy' <<<"$overlay")
}

# run_with_overlay COMMAND... sets GOFLAGS, which also reaches the build of the binary that a test with real processes starts.
run_with_overlay() {
  echo "$overlay" >"$overlay_directory/overlay.json"
  GOFLAGS="$(go env GOFLAGS) -overlay=$overlay_directory/overlay.json" "$@"
}

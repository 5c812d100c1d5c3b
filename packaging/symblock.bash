# Bash completion. The candidates come from --help, so they always match the installed binary.

_symblock_list_subcommands() {
  "$@" --help 2>/dev/null | sed -n '/^Subcommands:/,$s/^  \([a-z][a-z-]*\).*/\1/p'
}

_symblock_complete() {
  local command=("$1") current=$2 word candidates
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _symblock_list_subcommands "${command[@]}" | grep -qxF -- "$word"; then
      command+=("$word")
    fi
  done
  if [[ $current == -* ]]; then
    candidates=$("${command[@]}" --help 2>/dev/null | grep -oE '^ +(-[a-z],)?--[a-z-]+' |
      grep -oE -- '--[a-z-]+')
  else
    candidates=$(_symblock_list_subcommands "${command[@]}")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

complete -o default -F _symblock_complete symblock

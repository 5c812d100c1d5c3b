# The audit log omitted `--powered-off`

Found by an independent model-run test of the fixes for partitions. A refused removal and the accepted one had the same text, so nothing recorded who had stated that the machine was off.

`format_arguments` had no line for the new field of `AdminRequest`. It now has one, at no cost.
`test_second_controller_of_a_pair_is_given_up_only_as_powered_off` checks the entry.

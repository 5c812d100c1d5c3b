# Bundles with another key_file

An independent test of the operator's tools moved `key_file` to a subdirectory. `init --update` wrote the key to each
bundle's top level, so no bundle loaded. The check of etcd's members took that for a first run, and accepted new ports for all.

The key now goes where the bundle's file expects it. The check needs no key, and a bundle that does not load stops the update.

Test: `test_an_update_checks_etcd_changes_with_any_key_file`.

"""Checks that PostgreSQL on ext4 keeps every committed transaction through losses of caches."""

# A host could reserve any volume name

Found by a review of the source, and reproduced on the map transition. A host with one grant could
record attachments of that volume under names of its choice. Each then blocked `volume create` and
`volume rename`, and `volume detach` did not erase it while the session was open.

The transition checked only the name's syntax. It now requires the volume's current name, or one by
which the host is already attached to that volume. It also requires a writable grant for a writable
attachment, because other connections wait for those. A handshake that races with a change of its
grant is refused, and must be repeated.

Tests: `AttachmentTest.HostReservesOnlyNamesOfItsVolume` and `ReadOnlyHostGetsNoWritableAttachment`.

# An agent at its session limit made up to 160 map versions a second

Found by an independent test of the clients. Each refused open commits a receipt, and that new map
version made the agent try again at once.

A refused request is now repeated at a later tick, or after 10 s if the limit refused it. So an agent
may take that long to notice free sessions.

Test: `test_agent_at_the_session_limit_makes_few_map_versions`.

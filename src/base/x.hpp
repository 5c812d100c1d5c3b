// Switches for the prototypes of journal/request-path.md: X(NAME) is the environment's X_NAME, or 0.
// The prototypes are for measurement only, and some of them are not safe under faults.
#pragma once
#include <cstdlib>
#define X(name) ([] { static const int value = getenv("X_" #name) ? atoi(getenv("X_" #name)) : 0; return value; }())

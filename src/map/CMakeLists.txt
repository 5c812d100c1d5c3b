add_symblock_library(map symblock_base unistring)
# tests/next_release replaces this object file.
set_source_files_properties(map_schema.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

add_symblock_library(history symblock_base)
target_include_directories(symblock_history PUBLIC ${PROJECT_SOURCE_DIR}/tools)

/* Overwrites the first 64 KiB of a volume with 16 concurrent writes, flushes, and reads back.
 *
 *   SYMBLOCK_CONFIG=client.toml ./write_and_read VOLUME
 */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <symblock/symblock.h>

#define BLOCK_SIZE 4096
#define BLOCK_COUNT 16

static char written_data[BLOCK_COUNT][BLOCK_SIZE];
static char read_data[BLOCK_COUNT][BLOCK_SIZE];

static void check_result(int result, const symblock_error* error) {
  if (result >= 0) return;
  fprintf(stderr, "error: %s\n", error != NULL ? error->message : symblock_describe_result(result));
  exit(EXIT_FAILURE);
}

int main(int argc, char** argv) {
  if (argc != 2) {
    fprintf(stderr, "usage: %s VOLUME\nOverwrites the first 64 KiB of VOLUME.\n", argv[0]);
    return 2;
  }
  symblock_error error;
  symblock_cluster* cluster;
  symblock_volume* volume;
  symblock_queue* queue;
  check_result(symblock_open_cluster(NULL, &cluster, &error), &error);
  check_result(symblock_open_volume(cluster, argv[1], &volume, &error), &error);
  check_result(symblock_open_queue(cluster, BLOCK_COUNT, &queue, &error), &error);

  for (size_t index = 0; index < BLOCK_COUNT; ++index) {
    memset(written_data[index], 'a' + (int)index, BLOCK_SIZE);
    check_result(symblock_submit_write(queue, volume, index * BLOCK_SIZE, BLOCK_SIZE,
                                       written_data[index], NULL, &error),
                 &error);
  }
  symblock_completion completions[BLOCK_COUNT];
  int count;
  while ((count = symblock_poll_completions(queue, completions, BLOCK_COUNT, -1)) > 0) {
    for (int index = 0; index < count; ++index) check_result(completions[index].result, NULL);
  }

  check_result(symblock_flush(queue, volume, &error), &error);
  check_result(symblock_read(queue, volume, 0, sizeof read_data, read_data, &error), &error);
  const int is_equal = memcmp(written_data, read_data, sizeof read_data) == 0;
  printf("%zu bytes read back %s\n", sizeof read_data, is_equal ? "unchanged" : "CHANGED");

  check_result(symblock_close_queue(queue, &error), &error);
  symblock_close_volume(volume);
  symblock_close_cluster(cluster);
  return is_equal ? EXIT_SUCCESS : EXIT_FAILURE;
}

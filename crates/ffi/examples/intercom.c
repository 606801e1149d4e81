/* A complete headset. Usage: intercom CREDENTIALS_FILE OUTPUT_FILE [ENROLMENT_TOKEN [LABEL]]
 *
 * It reads commands such as "press" from stdin, and prints events. A 1 kHz tone replaces the
 * microphone, and OUTPUT_FILE (raw 32-bit float) the earpiece. A 500 Hz tone replaces a speech
 * synthesizer, and a fixed position a satellite receiver. It uses one IPv4 socket. */
#define _GNU_SOURCE
#include <math.h>
#include <netinet/in.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "quayvox.h"

enum { BLOCK_US = 5000, BLOCK_SAMPLE_COUNT = 240, TONE_HZ = 1000, ANNOUNCEMENT_HZ = 500, DSCP_EF = 46 };

static uint64_t read_clock_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_BOOTTIME, &time);
    return (uint64_t)time.tv_sec * 1000000 + (uint64_t)time.tv_nsec / 1000;
}

static int check_result(int result) {
    if (result < 0) fprintf(stderr, "error: %s\n", quayvox_get_error());
    return result;
}

static void receive_datagrams(quayvox_headset *headset, int udp_socket) {
    uint8_t bytes[1500];
    struct sockaddr_in address;
    socklen_t address_size = sizeof address;
    ssize_t length;
    while ((length = recvfrom(udp_socket, bytes, sizeof bytes, 0, (struct sockaddr *)&address, &address_size)) >= 0) {
        quayvox_address source = {.port = ntohs(address.sin_port)};
        memcpy(source.ip, &address.sin_addr, 4);
        check_result(quayvox_handle_datagram(headset, read_clock_us(), &source, bytes, (size_t)length));
    }
}

static void send_datagrams(quayvox_headset *headset, int udp_socket) {
    quayvox_datagram datagram;
    while (check_result(quayvox_poll_datagram(headset, read_clock_us(), &datagram)) == 1) {
        if (datagram.destination.is_ipv6) continue;
        struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(datagram.destination.port)};
        memcpy(&address.sin_addr, datagram.destination.ip, 4);
        int traffic_class = datagram.is_best_effort ? 0 : DSCP_EF << 2;
        setsockopt(udp_socket, IPPROTO_IP, IP_TOS, &traffic_class, sizeof traffic_class);
        /* A failed send is a lost datagram, which the library repairs. */
        sendto(udp_socket, datagram.bytes, datagram.length, 0, (struct sockaddr *)&address, sizeof address);
    }
}

static void exchange_audio_block(quayvox_headset *headset, FILE *earpiece) {
    float samples[BLOCK_SAMPLE_COUNT];
    for (int index = 0; index < BLOCK_SAMPLE_COUNT; index++)
        samples[index] = (float)(0.3 * sin(2 * M_PI * TONE_HZ * index / QUAYVOX_SAMPLE_RATE));
    check_result(quayvox_capture_audio(headset, read_clock_us(), samples, BLOCK_SAMPLE_COUNT));
    check_result(quayvox_render_audio(headset, read_clock_us(), samples, BLOCK_SAMPLE_COUNT));
    fwrite(samples, sizeof samples, 1, earpiece);
}

/* Reads one byte of stdin, and executes the line that it ends. Returns false at the end of input. */
static bool read_command(quayvox_headset *headset) {
    static char line[1024];
    static size_t length;
    if (read(STDIN_FILENO, &line[length], 1) != 1) return false;
    if (line[length] == '\n') {
        line[length] = '\0';
        length = 0;
        check_result(quayvox_execute_command(headset, read_clock_us(), line));
    } else if (length < sizeof line - 1) {
        length++;
    }
    return true;
}

static void supply_announcement(quayvox_headset *headset, uint32_t id) {
    static float samples[QUAYVOX_SAMPLE_RATE];
    for (int index = 0; index < QUAYVOX_SAMPLE_RATE; index++)
        samples[index] = (float)sin(2 * M_PI * ANNOUNCEMENT_HZ * index / QUAYVOX_SAMPLE_RATE);
    check_result(quayvox_supply_announcement(headset, id, samples, QUAYVOX_SAMPLE_RATE));
}

/* Returns false after the "stopped" event. */
static bool print_events(quayvox_headset *headset) {
    const char *json;
    while (check_result(quayvox_poll_event(headset, &json)) == 1) {
        puts(json);
        unsigned id; /* A real program uses a JSON parser. */
        if (sscanf(json, "{\"event\":\"announcement\",\"id\":%u", &id) == 1) supply_announcement(headset, id);
        if (strcmp(json, "{\"event\":\"stopped\"}") == 0) return false;
    }
    return true;
}

int main(int argument_count, char **arguments) {
    if (argument_count < 3 || argument_count > 5) {
        fputs("usage: intercom CREDENTIALS_FILE OUTPUT_FILE [ENROLMENT_TOKEN [LABEL]]\n", stderr);
        return 2;
    }
    FILE *earpiece = fopen(arguments[2], "wbx");
    int udp_socket = earpiece ? socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0) : -1;
    if (udp_socket < 0) {
        perror(earpiece ? "socket" : arguments[2]);
        return 1;
    }
    setlinebuf(stdout);

    if (argument_count > 3) {
        int result; /* With no LABEL, arguments[4] is NULL. */
        while ((result = check_result(quayvox_enrol_headset(arguments[3], arguments[4], arguments[1]))) == QUAYVOX_UNAVAILABLE)
            sleep(2);
        if (result < 0) return 1;
    }

    quayvox_options options = {.abi_version = QUAYVOX_ABI_VERSION, .credentials_path = arguments[1]};
    quayvox_headset *headset;
    if (check_result(quayvox_open_headset(&options, read_clock_us(), &headset)) < 0) return 1;
    check_result(quayvox_set_position(headset, read_clock_us(), 56.1496, 10.2134, 5));

    struct pollfd inputs[] = {{.fd = udp_socket, .events = POLLIN}, {.fd = STDIN_FILENO, .events = POLLIN}};
    uint64_t block_time_us = read_clock_us();
    while (print_events(headset)) {
        uint64_t deadline_us = block_time_us, now_us = read_clock_us();
        check_result(quayvox_get_deadline(headset, &deadline_us));
        if (deadline_us > block_time_us) deadline_us = block_time_us;
        struct timespec timeout = {.tv_nsec = deadline_us > now_us ? (long)(deadline_us - now_us) * 1000 : 0};
        ppoll(inputs, 2, &timeout, NULL);

        receive_datagrams(headset, udp_socket);
        for (now_us = read_clock_us(); block_time_us <= now_us; block_time_us += BLOCK_US)
            exchange_audio_block(headset, earpiece);
        if (inputs[1].revents && !read_command(headset)) {
            inputs[1].fd = -1;
            quayvox_execute_command(headset, read_clock_us(), "quit");
        }
        send_datagrams(headset, udp_socket);
    }
    quayvox_close_headset(headset);
    return fclose(earpiece) != 0;
}

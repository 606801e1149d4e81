import os


def pytest_addoption(parser):
    parser.addoption(
        "--jobs",
        type=int,
        default=len(os.sched_getaffinity(0)),
        help="number of cases that run at once (default: the number of cores)",
    )

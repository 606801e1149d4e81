from tools.core_count import count_cores


def pytest_addoption(parser):
    parser.addoption(
        "--jobs",
        type=int,
        default=count_cores(),
        help="number of cases that run at once (default: the number of cores)",
    )

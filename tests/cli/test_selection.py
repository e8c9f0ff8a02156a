import pyarrow as pa

from tests.cli.test_commands import run_command  # noqa: F401

TABLE = pa.table({"id": range(1000), "zip": [f"{index % 100:05}" for index in range(1000)]})


def test_find_and_pull_a_subset(run_command, mother, lab, tmp_path):  # noqa: F811
    mother.write("places", TABLE)
    assert run_command("lab", "ls", "--cluster", "mother").split() == ["places"]
    assert "1,000" in run_command("lab", "ls", "--cluster", "mother", "--long")
    assert (
        run_command("lab", "describe", "places", "--cluster", "mother", "--json")["row_count"]
        == 1000
    )

    path = tmp_path / "keys.csv"
    path.write_text("zip\n00007\n00042\n")
    options = ["--keys", path, "--rows", "100:", "--limit", 3]
    assert run_command("lab", "pull", "mother", "places", *options, "--json")["row_count"] == 3
    assert lab.read("places").read_all() == TABLE.take([107, 142, 207])

    options = ["--sample", 0.1, "--seed", 4, "--columns", "id"]
    totals = run_command("mother", "export", "places", tmp_path / "sample.csv", *options, "--json")
    assert totals["row_count"] == len(mother.read("places", sample=0.1, seed=4).read_all())


def test_pull_partitions_and_sorts(run_command, mother, lab):  # noqa: F811
    mother.write("postcodes", TABLE)
    options = ["--partition-by", "zip", "--partition-count", 3, "--sort-by", "zip,id:descending"]

    plan = run_command("lab", "pull", "mother", "postcodes", *options, "--dry-run")
    summary = run_command("lab", "pull", "mother", "postcodes", *options)
    options = ["--partition-by", "zip", "--colocate-with", "postcodes", "--name", "colocated"]
    run_command("lab", "pull", "mother", "postcodes", *options)

    assert "The largest of 3 partitions" in plan and "at the peak" in plan
    assert "stage" in summary and "sort" in summary
    for pair in zip(*map(lab.list_partitions, ["postcodes", "colocated"]), strict=True):
        rows = lab.read("colocated", rows=pair[1].rows).read_all()
        expected = rows.sort_by([("zip", "ascending"), ("id", "descending")])
        assert lab.read("postcodes", rows=pair[0].rows).read_all() == expected

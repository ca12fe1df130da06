from sparsemerge.privacy.budget import Budget
from sparsemerge.privacy.ledger import FILE_NAME, Ledger, store_own_budget


def test_restated_budget_has_a_higher_revision_also_after_a_restore(tmp_path):
    def store_epsilon(epsilon):
        store_own_budget(tmp_path, Budget(epsilon))
        return Ledger.read_file(tmp_path).budget_revision

    revisions, backup = [store_epsilon(8)], (tmp_path / FILE_NAME).read_bytes()
    revisions.append(store_epsilon(3))
    (tmp_path / FILE_NAME).write_bytes(backup)
    assert revisions[0] < revisions[1] < store_epsilon(8)

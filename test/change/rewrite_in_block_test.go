package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
)

func TestABlockCascadesIntoATableThatItHasRewritten(t *testing.T) {
	f := startEmpty(t)
	for _, level := range []string{"REPEATABLE READ", "SERIALIZABLE"} {
		f.admin.Do(`CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE, v int);
			INSERT INTO p VALUES (1), (2); INSERT INTO c VALUES (1, 1, 1), (2, 2, 2)`)
		f.admin.Do("BEGIN ISOLATION LEVEL " + level + "; TABLE p; ALTER TABLE c ALTER v TYPE numeric; DELETE FROM p WHERE id = 1; COMMIT")
		f.wantRows("SELECT v FROM c", "2")
		f.admin.Do("DROP TABLE c, p")
	}
}

func TestARewriteDoesNotJudgeABlockByAVersionThatItHasReplaced(t *testing.T) {
	f := startEmpty(t)
	block := f.owner.Connect()
	for repair, code := range map[string]pgerr.Code{"UPDATE t SET v = 2 WHERE id = 2": pgerr.SerializationFailure, "": pgerr.NotNullViolation} {
		f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, v int, w int); INSERT INTO t VALUES (1, 1, 1)")
		block.Do("BEGIN; INSERT INTO t VALUES (2, NULL, 2);" + repair)
		f.admin.Do("ALTER TABLE t ALTER v SET NOT NULL, ALTER w TYPE text")
		block.Fails(code, "COMMIT")
		f.admin.Do("DROP TABLE t")
	}
}

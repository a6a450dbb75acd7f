package change

import "testing"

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
